use super::*;

struct Crowd {
    story: Story,
    stream: StreamId,
    members: Vec<Membership>,
    /// How often any member has had to commit early and give up keys.
    releases: usize,
}

impl Crowd {
    fn on(segments: u32) -> Self {
        let mut story = Story { skips_takeovers: true, ..Story::default() };
        let stream = story.create("payments", segments);
        Self { story, stream, members: Vec::new(), releases: 0 }
    }

    fn join(&mut self, count: usize) {
        for _ in 0..count {
            let name = format!("worker-{}", self.story.state.requests.last());
            self.members.push(self.story.enter(self.stream, &name));
        }
        self.settle();
    }

    fn leave(&mut self, at: usize) {
        self.story.apply(self.story.state.groups.admit_leave(self.members.remove(at)).unwrap());
        self.settle();
    }

    /// One round of releases must be enough.
    fn settle(&mut self) {
        self.story.share_out();
        self.releases += self.members.iter().filter(|member| self.story.release_wanted(member)).count();
        let mut shares = self.shares();
        shares.sort_unstable();
        let (mean, widest) =
            (KeyRange::ALL.width() / shares.len() as u64, shares.iter().map(|it| it.width()).max());
        assert!(widest <= Some(mean + mean / 4 + 1), "{widest:?} against a mean of {mean}");
        assert_eq!(shares.into_iter().reduce(|a, b| a.join(b).unwrap()), Some(KeyRange::ALL));
    }

    /// Each must be one unbroken range.
    fn shares(&self) -> Vec<KeyRange> {
        let range = |member| {
            let Share { position, wanted, .. } = self.story.share(member);
            assert_eq!(wanted, []);
            position.places.iter().map(|place| place.range).reduce(|a, b| a.join(b).unwrap()).unwrap()
        };
        self.members.iter().map(range).collect()
    }
}

#[test]
fn a_thousand_members_joining_at_once_share_sixteen_segments_without_a_release() {
    let mut crowd = Crowd::on(16);
    crowd.join(1000);
    assert_eq!(crowd.releases, 0);
}

#[test]
fn members_joining_and_leaving_one_by_one_disturb_few_others() {
    let (mut crowd, mut rng) = (Crowd::on(16), fastrand::Rng::with_seed(1));
    (0..1000).for_each(|_| crowd.join(1));
    let joining = std::mem::take(&mut crowd.releases);
    (0..100).for_each(|_| crowd.leave(rng.usize(..crowd.members.len())));
    println!("releases: {joining} for 1000 joins, {} for 100 departures", crowd.releases);
    assert!(joining / 1000 < 10 && crowd.releases / 100 < 10);
}

#[test]
fn members_read_whole_segments_whenever_they_divide_them_evenly() {
    let mut crowd = Crowd::on(24);
    for members in 1..=24 {
        crowd.join(1);
        let mut places = crowd.members.iter().flat_map(|member| crowd.story.share(member).position.places);
        assert!(
            24 % members != 0 || places.all(|place| place.range == place.segment.range),
            "{members} members"
        );
    }
}

#[test]
fn newcomer_takes_a_departed_members_keys_and_disturbs_no_one() {
    let mut crowd = Crowd::on(16);
    crowd.join(10);
    let (vacated, leaver) = (crowd.shares()[3], crowd.members.remove(3));
    crowd.story.apply(crowd.story.state.groups.admit_leave(leaver).unwrap());
    crowd.join(1);
    assert_eq!((crowd.shares()[9], crowd.releases), (vacated, 0));
}

#[test]
fn group_that_empties_and_fills_again_holds_every_key() {
    let mut crowd = Crowd::on(4);
    crowd.join(3);
    for member in std::mem::take(&mut crowd.members) {
        crowd.story.apply(crowd.story.state.groups.admit_leave(member).unwrap());
    }
    crowd.story.share_out();
    crowd.join(1);
    assert_eq!(crowd.shares(), [KeyRange::ALL]);
}
