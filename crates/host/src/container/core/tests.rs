//! A core on real log servers, stepped by hand.

use std::sync::Arc;
use std::time::Duration;

use anabranch_ledger::{IfMissing, Log, LogClient, LogSettings, Node, Replicated, SpaceClass};
use anabranch_model::{
    ContainerId, KeyRange, LogId, Lsn, OwnerEpoch, Participant, Segment, SegmentId, ShadowId, ShadowPart,
    StreamId, TxnId,
};
use anabranch_sim::{Cluster, Shape};
use anabranch_wire::calls::orders::Order;
use anabranch_wire::voucher::VoucherKey;
use anabranch_world::World;
use tokio::sync::watch;

use super::Core;
use crate::state::{ObjectNumber, Record};

const BUDGET_BYTES: u64 = 256 << 10;
const STREAM: StreamId = StreamId(1);
const SEGMENT: Segment = Segment { id: SegmentId(1), container: ContainerId(0), range: KeyRange::ALL };

async fn start(world: &World) -> (Arc<Cluster>, Core) {
    let shape = Shape {
        copies: 3,
        log_servers: 3,
        file_bytes: 8 << 10,
        budget_bytes: BUDGET_BYTES,
        believe_after: None,
    };
    let cluster = Cluster::start(world, shape).await;
    let (id, address) = (cluster.id, world.node("owner").address(1));
    let node = Node { name: "owner".parse().unwrap(), machine: "owner".parse().unwrap(), address };
    let settings = LogSettings { entry_bytes: 4 << 10, ..LogSettings::default() };
    let (sender, mut clients) = tokio::sync::mpsc::channel(1);
    cluster.add("owner", move |env, registry| {
        assert!(sender.try_send(LogClient::new(&env, &registry, id, node.clone(), settings.clone())).is_ok());
        std::future::pending()
    });
    let (client, env) = (clients.recv().await.unwrap(), world.env());
    let log =
        Log::take_over(&client, LogId::Container(SEGMENT.container), OwnerEpoch(1), IfMissing::Create, &drop)
            .await
            .unwrap();
    let machine = Replicated::recover(log, &drop).await.unwrap();
    (
        cluster,
        Core::new(
            SEGMENT.container,
            machine,
            &env,
            &Arc::default(),
            watch::channel(VoucherKey::draw(&env)).1,
            None,
        ),
    )
}

/// Sends what has been proposed, and compacts both before and after `lsn` is durable, as the driver would.
async fn write_through(core: &mut Core, lsn: Lsn) {
    core.write();
    core.compact(core.durable());
    core.machine.log().acknowledgement(lsn).await.unwrap();
    core.compact(core.durable());
}

#[test]
fn a_tiering_record_frees_the_log_while_the_orders_after_it_wait_for_room() {
    World::run(0, async |world| {
        let (_cluster, mut core) = start(&world).await;
        core.propose(
            Record::Order(Order::Create { name: None, stream: STREAM, segment: SEGMENT, is_open: true }),
            SpaceClass::Control,
        );
        let shadow =
            ShadowId { txn: TxnId(1), origin: SEGMENT.id, participant: Participant(0), part: ShadowPart(0) };
        let append = crate::state::Target::Shadow { shadow, client: Default::default() }.in_log();
        let body = core.machine.propose_with(append, &[0; 100], SpaceClass::Data);
        write_through(&mut core, body).await;
        assert_eq!(core.oldest_body, body);

        let plan = core.state().plan(
            STREAM,
            &(body..body.next()),
            (ObjectNumber(0), crate::state::MakerNumber(1)),
            None,
            false,
        );
        let tiered = core.machine.log().next();
        core.note_tiered(plan.record);
        let too_large = Order::Measure { segments: vec![SEGMENT.id; 2 * BUDGET_BYTES as usize] };
        let order = core.propose(Record::Order(too_large), SpaceClass::Control);
        write_through(&mut core, tiered).await;
        assert!(core.oldest_body > body, "the log is still kept for a body that has been tiered");

        let acknowledgement = core.machine.log().acknowledgement(order);
        assert!(world.env().timeout(Duration::from_secs(1), acknowledgement).await.is_none(), "it had room");
    });
}
