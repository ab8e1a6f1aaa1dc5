package migration;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Tells whether an application that has stopped can start on the new cluster, and exits with 1 if not.
 * Its arguments are OLD_BROKERS NEW_BROKERS GROUP TOPIC_PATTERN.
 *
 * <p>The two clusters give a record different offsets, so this compares the records themselves: each partition's last, and
 * the next that the group would read.
 */
public class IsMirrored {
    public static void main(String[] args) throws Exception {
        var faults = new ArrayList<String>();
        try (var old = new Cluster(args[0]); var mirror = new Cluster(args[1])) {
            var partitions = old.partitions(args[3]);
            var mirrored = mirror.partitions(args[3]);
            var oldOffsets = old.offsets(args[2]);
            var newOffsets = mirror.offsets(args[2]);
            if (partitions.isEmpty() || oldOffsets.isEmpty()) {
                faults.add("the old cluster has no such topic, or no offsets of that group");
            }
            oldOffsets.forEach((partition, offset) -> {
                if (offset != null && old.next(partition, offset.offset()) != null && !partitions.contains(partition)) {
                    faults.add(partition + ": the group has records left to read here, which are not compared");
                }
            });
            for (var partition : partitions) {
                var last = old.last(partition);
                if (!mirrored.contains(partition) || !isSame(last, mirror.last(partition))) {
                    faults.add(partition + ": its last record has not been copied");
                } else if (last != null && oldOffsets.get(partition) != null) {
                    var offset = newOffsets.get(partition);
                    var next = old.next(partition, oldOffsets.get(partition).offset());
                    if (offset == null || !isSame(next, mirror.next(partition, offset.offset()))) {
                        faults.add(partition + ": the group would go on at another record");
                    }
                }
            }
        }
        System.out.println(faults.isEmpty() ? "It is mirrored." : String.join("\n", faults));
        System.exit(faults.isEmpty() ? 0 : 1);
    }

    private static boolean isSame(ConsumerRecord<byte[], byte[]> a, ConsumerRecord<byte[], byte[]> b) {
        if (a == null || b == null) {
            return a == b;
        }
        return a.timestamp() == b.timestamp() && Arrays.equals(a.key(), b.key()) && Arrays.equals(a.value(), b.value());
    }

    private static class Cluster implements AutoCloseable {
        private final Admin admin;
        private final KafkaConsumer<byte[], byte[]> consumer;

        Cluster(String brokers) {
            admin = Admin.create(Map.of("bootstrap.servers", brokers));
            Map<String, Object> settings = Map.of(
                    "bootstrap.servers", brokers,
                    "isolation.level", "read_committed",
                    "auto.offset.reset", "earliest",
                    "fetch.max.wait.ms", 10);
            consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        }

        List<TopicPartition> partitions(String pattern) {
            return consumer.listTopics().values().stream()
                    .flatMap(List::stream)
                    .filter(it -> it.topic().matches(pattern))
                    .map(it -> new TopicPartition(it.topic(), it.partition()))
                    .toList();
        }

        Map<TopicPartition, OffsetAndMetadata> offsets(String group) throws Exception {
            return admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get();
        }

        /** The first committed record from this offset on, if there is one. */
        ConsumerRecord<byte[], byte[]> next(TopicPartition partition, long offset) {
            var records = read(partition, offset, 1);
            return records.isEmpty() ? null : records.get(0);
        }

        /** A partition may end in any number of transactions' markers and aborted records. */
        ConsumerRecord<byte[], byte[]> last(TopicPartition partition) {
            long start = consumer.beginningOffsets(List.of(partition)).get(partition);
            long end = consumer.endOffsets(List.of(partition)).get(partition);
            for (long back = 16; ; back *= 2) {
                var records = read(partition, Math.max(start, end - back), Integer.MAX_VALUE);
                if (!records.isEmpty() || end - back <= start) {
                    return records.isEmpty() ? null : records.get(records.size() - 1);
                }
            }
        }

        private List<ConsumerRecord<byte[], byte[]>> read(TopicPartition partition, long offset, int enough) {
            long end = consumer.endOffsets(List.of(partition)).get(partition);
            consumer.assign(List.of(partition));
            consumer.seek(partition, offset);
            var records = new ArrayList<ConsumerRecord<byte[], byte[]>>();
            while (records.size() < enough && consumer.position(partition) < end) {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
            }
            return records;
        }

        @Override
        public void close() {
            consumer.close();
            admin.close();
        }
    }
}
