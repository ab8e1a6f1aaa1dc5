// The steps of crates/cli/benches/state.rs, on Kafka Streams: exactly once, one thread, RocksDB, a commit each second.
// A takeover is by an instance with an empty state folder. It is timed from its first restore until it is running, which
// leaves out the group's rebalance.

import java.nio.file.*;
import java.util.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.streams.*;
import org.apache.kafka.streams.kstream.*;
import org.apache.kafka.streams.processor.StateRestoreListener;
import org.apache.kafka.streams.state.*;

public class Counts {
    static final int TIMED_UPDATES = 4;
    static final AtomicLong counted = new AtomicLong(), restoreBegan = new AtomicLong();
    static String brokers, folder;
    static long keys;

    public static void main(String[] arguments) throws Exception {
        brokers = arguments[0];
        folder = arguments[1];
        keys = Long.parseLong(arguments[2]);
        long updates = Math.max(Long.parseLong(arguments[3]), TIMED_UPDATES + 1);
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", brokers))) {
            while (admin.describeCluster().nodes().get().size() < 3) Thread.sleep(100);
            admin.createTopics(List.of(new NewTopic("input", 8, (short) 3), new NewTopic("output", 8, (short) 3))).all().get();
        }
        count(1);
        takeOver(1);
        System.out.printf("one thread counts %.0f events a second%n", TIMED_UPDATES * keys / count(TIMED_UPDATES));
        if (updates > TIMED_UPDATES + 1) count(updates - TIMED_UPDATES - 1);
        takeOver(updates);
    }

    static KafkaStreams start() throws Exception {
        StreamsBuilder builder = new StreamsBuilder();
        builder.stream("input", Consumed.with(Serdes.String(), Serdes.String()))
            .peek((key, value) -> counted.incrementAndGet())
            .groupByKey()
            .count(Materialized.as("counts"))
            .toStream()
            .to("output", Produced.with(Serdes.String(), Serdes.Long()));
        Properties settings = new Properties();
        settings.putAll(Map.of(
            "bootstrap.servers", brokers, "application.id", "counts", "group.instance.id", "only",
            "processing.guarantee", "exactly_once_v2", "commit.interval.ms", "1000", "replication.factor", "3",
            "statestore.cache.max.bytes", "268435456", "producer.batch.size", "262144",
            "state.dir", Files.createTempDirectory(Path.of(folder), "state").toString()));
        KafkaStreams streams = new KafkaStreams(builder.build(), settings);
        streams.setGlobalStateRestoreListener(new StateRestoreListener() {
            public void onRestoreStart(TopicPartition partition, String store, long from, long to) {
                restoreBegan.compareAndSet(0, System.nanoTime());
            }
            public void onBatchRestored(TopicPartition partition, String store, long end, long records) {}
            public void onRestoreEnd(TopicPartition partition, String store, long records) {}
        });
        counted.set(0);
        restoreBegan.set(0);
        streams.start();
        await(() -> streams.state() == KafkaStreams.State.RUNNING);
        return streams;
    }

    // Gives the seconds from the end of the restore to the last event.
    static double count(long updates) throws Exception {
        Map<String, Object> settings = Map.of("bootstrap.servers", brokers, "batch.size", 262144, "linger.ms", 20);
        try (Producer<String, String> producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            for (long number = 0; number < updates * keys; number++) producer.send(new ProducerRecord<>("input", "card-" + number % keys, "1"));
        }
        try (KafkaStreams streams = start()) {
            long began = System.nanoTime();
            await(() -> counted.get() >= updates * keys);
            return (System.nanoTime() - began) / 1e9;
        }
    }

    static void takeOver(long updates) throws Exception {
        try (KafkaStreams streams = start()) {
            double took = (System.nanoTime() - restoreBegan.get()) / 1e9;
            long right = 0;
            ReadOnlyKeyValueStore<String, Long> store =
                streams.store(StoreQueryParameters.fromNameAndType("counts", QueryableStoreTypes.keyValueStore()));
            try (KeyValueIterator<String, Long> all = store.all()) {
                while (all.hasNext()) if (all.next().value == updates) right++;
            }
            if (right != keys) throw new IllegalStateException("only " + right + " keys have the count " + updates);
            System.out.printf("a takeover of %d keys, after %d updates of each, took %.2fs%n", keys, updates, took);
        }
    }

    static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) Thread.sleep(5);
    }
}
