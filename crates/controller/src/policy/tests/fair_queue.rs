use std::time::Duration;

use crate::policy::FairQueue;

/// Each piece of work is how many milliseconds it takes.
fn serve(queue: &mut FairQueue<char, u64>, pieces: usize) -> String {
    let serve_one = |_| {
        let (client, cost_ms) = queue.pop()?;
        queue.charge(client, Duration::from_millis(cost_ms));
        Some(client)
    };
    (0..pieces).map_while(serve_one).collect()
}

#[test]
fn clients_share_the_time_and_not_the_number_of_calls() {
    let mut queue = FairQueue::new();
    (0..3).for_each(|_| queue.push('a', 40));
    (0..9).for_each(|_| queue.push('b', 10));
    assert_eq!(serve(&mut queue, 99), "abbbbabbbbab");
    assert!(queue.is_empty());
}

#[test]
fn a_client_gains_nothing_by_idling_or_by_sending_one_call_at_a_time() {
    let mut queue = FairQueue::new();
    (0..100).for_each(|_| queue.push('b', 10));
    serve(&mut queue, 50);
    let mut order = String::new();
    for _ in 0..2 {
        queue.push('a', 40);
        order += &serve(&mut queue, 4);
    }
    assert_eq!(order, "abbbabbb");
    queue.push('a', 40);
    assert_eq!(serve(&mut queue, 3), "bab");
}
