//! Calls with orders that come while an earlier one is being taken in steps.

use anabranch_model::{CommitNumber, Offset, OrderNumber};
use anabranch_wire::calls::orders::{ApplyOrders, Piece};
use futures::future::join;

use super::wake_ups::container;
use super::*;

const SECOND: Duration = Duration::from_secs(1);

fn call(first: u64, orders: Vec<Order>) -> ApplyOrders {
    let (container, epoch, first) = (SEGMENT.container, OwnerEpoch(1), OrderNumber(first));
    ApplyOrders {
        leader: Default::default(),
        container,
        epoch,
        first,
        orders,
        logged: Vec::new(),
        is_urgent: false,
    }
}

/// Orders 1 to 3, of which `last` has a step of its own.
fn call_of_two_steps(last: Order) -> ApplyOrders {
    let piece = |txn| {
        let (origin, participant, part) = (SEGMENT.id, Participant(0), ShadowPart(0));
        let shadow = ShadowId { txn: TxnId(txn as u64), origin, participant, part };
        Piece { segment: SEGMENT.id, shadow, holder: ContainerId(1), length: Offset(1) }
    };
    let pieces = (0..crate::Settings::default().pieces_per_step).map(piece).collect();
    let create = Order::Create { name: None, stream: STREAM, segment: SEGMENT, is_open: true };
    call(1, vec![create, Order::Merge { commit: CommitNumber(1), stream: STREAM, pieces }, last])
}

#[test]
fn a_call_that_waits_for_its_turn_is_not_overtaken_by_one_that_is_polled_first() {
    World::run(0, async |world| {
        let (container, open) = (Arc::new(container(&world).await), || Order::Open { stream: STREAM });
        let [first, second, third] =
            [call_of_two_steps(open()), call(4, vec![open()]), call(5, vec![open()])]
                .map(|it| container.obey(it));
        world.env().timeout(SECOND, join(third, join(second, first))).await;
        assert_eq!((container.inspect(State::obeyed), world.count("order_passed_over")), (OrderNumber(5), 0));
    });
}

#[test]
fn a_repeated_deletion_that_waited_for_its_turn_does_not_wait_for_room_too() {
    World::run(0, async |world| {
        let (container, env) = (Arc::new(container(&world).await), world.env());
        let [first, repeat] =
            [(); 2].map(|()| container.obey(call_of_two_steps(Order::Delete { stream: STREAM })));
        env.timeout(SECOND, first).await;
        container.core.lock().write();
        let segment = Segment { id: SegmentId(2), ..SEGMENT };
        let create = Order::Create { name: None, stream: StreamId(2), segment, is_open: true };
        container.core.lock().propose(Record::Order(create), SpaceClass::Control);
        let too_large = Order::Measure { segments: vec![segment.id; 2 * BUDGET_BYTES as usize] };
        container.core.lock().propose(Record::Order(too_large), SpaceClass::Control);
        container.core.lock().write();
        world.sleep(SECOND).await;
        assert!(container.core.lock().machine.log().is_full());

        env.timeout(SECOND, repeat).await;
        let core = container.core.lock();
        assert!(core.machine.has_open_batch() && !core.machine.is_held_back());
    });
}
