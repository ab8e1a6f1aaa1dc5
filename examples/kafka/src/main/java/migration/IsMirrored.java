package migration;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Tells whether an application that has stopped can start on the new cluster. It exits with 1 if not, and with 2 if it could
 * not find out. It changes nothing. docs/guides/kafka-migration.md says what to do about each thing that it reports.
 *
 * <p>The two clusters give a record different offsets, and each deletes in its own time. So this compares the records
 * themselves, from the newest back, and lets the mirror lack only those that the topic's settings let Kafka delete too.
 *
 * <p>It is one file that needs only Kafka's client, so that `java IsMirrored.java` runs it without a build.
 */
public class IsMirrored {
    private static final String USAGE = "Its arguments are OLD_BROKERS NEW_BROKERS GROUP TOPIC_PATTERN"
            + " [--old-config FILE] [--new-config FILE] [--newest RECORDS]. GROUP is - if there is none.";
    private static final String NO_GROUP = "-";
    private static final long ALL = Long.MAX_VALUE;

    private final Cluster old;
    private final Cluster mirror;
    private final long newest;
    private final List<String> faults = new ArrayList<>();

    private IsMirrored(Cluster old, Cluster mirror, long newest) {
        this.old = old;
        this.mirror = mirror;
        this.newest = newest;
    }

    public static void main(String[] args) {
        try {
            System.exit(run(args) ? 0 : 1);
        } catch (IOException | RuntimeException error) {
            System.out.println("It could not be checked. " + error.getMessage());
            System.exit(2);
        }
    }

    private static boolean run(String[] args) throws IOException {
        var options = new HashMap<String, String>();
        for (int at = 4; at + 1 < args.length; at += 2) {
            options.put(args[at], args[at + 1]);
        }
        if (args.length != 4 + 2 * options.size()
                || !Set.of("--old-config", "--new-config", "--newest").containsAll(options.keySet())
                || !options.getOrDefault("--newest", "1").matches("[1-9][0-9]{0,17}")) {
            throw new IllegalArgumentException(USAGE);
        }
        long newest = options.containsKey("--newest") ? Long.parseLong(options.get("--newest")) : ALL;
        var pattern = Pattern.compile(args[3]).asMatchPredicate();
        try (var old = new Cluster(args[0], options.get("--old-config"));
                var mirror = new Cluster(args[1], options.get("--new-config"))) {
            if (old.id().equals(mirror.id())) {
                throw new IllegalArgumentException("Both addresses lead to the same cluster.");
            }
            var check = new IsMirrored(old, mirror, newest);
            check.compare(args[2], pattern);
            check.faults.forEach(System.out::println);
            if (check.faults.isEmpty()) {
                System.out.println(newest == ALL ? "It is mirrored." : "Its newest records are mirrored.");
            }
            return check.faults.isEmpty();
        }
    }

    private void compare(String group, Predicate<String> pattern) {
        var oldOffsets = old.offsets(group);
        var newOffsets = mirror.offsets(group);
        var consumed = new HashSet<>(oldOffsets.keySet().stream().map(TopicPartition::topic).toList());
        Predicate<String> isUsed = pattern.or(consumed::contains);
        var topics = old.topics(isUsed);
        var copies = mirror.topics(topics::containsKey);
        if (topics.keySet().stream().noneMatch(pattern) || (oldOffsets.isEmpty() && !group.equals(NO_GROUP))) {
            faults.add("the old cluster has no such topic, or no offsets of that group");
            return;
        }
        topics.forEach((name, topic) -> {
            var copy = copies.get(name);
            topic.logs.stream().filter(it -> it.stableEnd < it.end).forEach(it -> report(it, "a transaction is open in Kafka"));
            if (name.endsWith("-repartition") && !pattern.test(name)) {
                // Streams makes these again, so nothing may be left in them.
                topic.logs.stream()
                        .filter(it -> old.next(it, oldOffsets.getOrDefault(it.partition, it.start)) != null)
                        .forEach(it -> report(it, "the group has records left to read here, which are not copied"));
            } else if (copy == null) {
                faults.add(name + ": the topic has not been copied");
            } else if (copy.logs.size() != topic.logs.size()) {
                faults.add(name + ": it has " + topic.logs.size() + " partitions in Kafka, and " + copy.logs.size() + " in the mirror");
            } else {
                System.err.println("Comparing " + name);
                topic.settings.differences(copy.settings).forEach(it -> faults.add(name + ": " + it));
                for (var log : topic.logs) {
                    var pair = new Pair(log, copy.logs.get(log.partition.partition()), topic.settings);
                    pair.compare(oldOffsets.get(log.partition), newOffsets.get(log.partition));
                }
            }
        });
        if (faults.isEmpty() && !(ends(topics).equals(ends(old.topics(isUsed))) && oldOffsets.equals(old.offsets(group)))) {
            faults.add("Kafka is still in use: its records or the group's offsets changed during the check");
        }
    }

    private static List<Long> ends(Map<String, Topic> topics) {
        return topics.values().stream().flatMap(it -> it.logs.stream()).map(Log::end).toList();
    }

    private void report(Log log, String fault) {
        faults.add(log.partition + ": " + fault);
    }

    /** A partition in Kafka, and its copy. */
    private class Pair {
        private final Log log;
        private final Log copy;
        private final Settings settings;
        /** The record that the group would read next in Kafka, and the same one in the mirror. Either may be null. */
        private Entry next;
        private Entry nextCopy;

        Pair(Log log, Log copy, Settings settings) {
            this.log = log;
            this.copy = copy;
            this.settings = settings;
        }

        void compare(Long oldOffset, Long newOffset) {
            next = oldOffset == null ? null : old.next(log, oldOffset);
            var records = new Backwards(old, log);
            var copies = new Backwards(mirror, copy);
            var fault = settings.has("compact") ? compareKeys(records, copies) : compareRecords(records, copies);
            fault = fault != null ? fault : compareOffsets(oldOffset, newOffset);
            if (fault != null) {
                report(log, fault);
            }
        }

        /** The mirror ends with Kafka's records, in their order. Before them it may have some that Kafka has deleted. */
        private String compareRecords(Backwards records, Backwards copies) {
            for (long count = 0; count < newest || (next != null && nextCopy == null); count++) {
                Entry record = records.take(), twin = copies.take();
                if (record == null) {
                    return twin == null || log.start > 0 ? null : "the mirror has records that Kafka never had";
                } else if (record.isCopiedAs(twin)) {
                    nextCopy = record.equals(next) ? twin : nextCopy;
                } else if (twin != null || !hasExpired(record, records)) {
                    return missing(record, records, copies);
                }
            }
            return null;
        }

        /** Either side may have removed any record that has been replaced, so only each key's latest must agree. */
        private String compareKeys(Backwards records, Backwards copies) {
            var latest = new HashMap<UUID, Entry>();
            for (Entry twin; (twin = copies.take()) != null; ) {
                latest.putIfAbsent(twin.key, twin);
                nextCopy = next != null && next.isCopiedAs(twin) ? twin : nextCopy;
            }
            var seen = new HashSet<UUID>();
            for (Entry record; (record = records.take()) != null; ) {
                if (seen.add(record.key)) {
                    var twin = latest.remove(record.key);
                    boolean mayBeGone = hasExpired(record, records) || settings.mayDropTombstone(record);
                    if (!record.isCopiedAs(twin) && !(twin == null && mayBeGone)) {
                        return missing(record, records, copies);
                    }
                }
            }
            boolean hasKafkaExpired = settings.has("delete") && log.start > 0;
            boolean hasMoreKeys = latest.values().stream().anyMatch(it -> !it.isTombstone);
            return hasMoreKeys && !hasKafkaExpired ? "the mirror has keys that Kafka does not" : null;
        }

        /** Kafka deletes whole files, so it may still have a record that the mirror has rightly deleted. */
        private boolean hasExpired(Entry record, Backwards records) {
            return copy.start > 0 && settings.mayExpire(record, records.takenBytes - record.bytes);
        }

        private String missing(Entry record, Backwards records, Backwards copies) {
            if (records.last.isCopiedAs(copies.last)) {
                return "the record at offset " + record.offset + " is missing from its place in the mirror";
            }
            return "its last record has not been copied. Kafka's is of " + Instant.ofEpochMilli(records.last.timeMs)
                    + (copies.last == null ? "" : ", and the mirror's of " + Instant.ofEpochMilli(copies.last.timeMs));
        }

        /** An empty partition needs an offset too. Without one in range, a consumer by default skips what comes before it joins. */
        private String compareOffsets(Long oldOffset, Long newOffset) {
            if (oldOffset == null) {
                return newOffset == null ? null : "the group has an offset only in the mirror";
            } else if (next != null && nextCopy == null) {
                return "the group has records left to read here, which the mirror has deleted";
            }
            boolean isInRange = newOffset != null && copy.start <= newOffset && newOffset <= copy.end;
            if (isInRange && Objects.equals(nextCopy, mirror.next(copy, newOffset))) {
                return null;
            }
            long due = nextCopy == null ? copy.stableEnd : nextCopy.offset;
            return "the group would go on at another record. It needs the offset "
                    + log.partition.topic() + "," + log.partition.partition() + "," + due;
        }
    }

    private record Topic(Settings settings, List<Log> logs) {}

    /** A partition's offsets. Readers of committed records get no further than `stableEnd`, and nor does MirrorMaker. */
    private record Log(TopicPartition partition, long start, long stableEnd, long end) {}

    /** Those of a topic that decide what is deleted. */
    private record Settings(Config config) {
        private static final String POLICY = "cleanup.policy";
        private static final Map<String, List<String>> LIMITS = new TreeMap<>(Map.of(
                "delete", List.of("retention.ms", "retention.bytes"),
                "compact", List.of("delete.retention.ms", "min.compaction.lag.ms", "max.compaction.lag.ms")));

        /** MirrorMaker does not copy Kafka's defaults, so where one of them holds, the mirror may keep more. */
        List<String> differences(Settings copy) {
            var names = new ArrayList<String>();
            if (LIMITS.keySet().stream().anyMatch(it -> has(it) != copy.has(it))) {
                names.add(POLICY);
            }
            LIMITS.forEach((policy, limits) -> limits.stream()
                    .filter(it -> has(policy) && (config.get(it).isDefault() ? copy.limit(it) < limit(it) : copy.limit(it) != limit(it)))
                    .forEach(names::add));
            return names.stream().map(it -> it + " is " + text(it) + " in Kafka, and " + copy.text(it) + " in the mirror").toList();
        }

        boolean has(String policy) {
            return text(POLICY).contains(policy);
        }

        boolean mayExpire(Entry record, long newerBytes) {
            return has("delete") && (record.ageMs() > limit("retention.ms") || newerBytes >= limit("retention.bytes"));
        }

        boolean mayDropTombstone(Entry record) {
            return record.isTombstone && record.ageMs() > limit("delete.retention.ms");
        }

        private long limit(String name) {
            long limit = Long.parseLong(text(name));
            return limit < 0 ? Long.MAX_VALUE : limit;
        }

        private String text(String name) {
            return config.get(name) == null ? "-1" : config.get(name).value();
        }
    }

    /** What is kept of a record: digests of its key, and of its key, value and headers. */
    private record Entry(long offset, long timeMs, UUID key, UUID content, boolean isTombstone, int bytes) {
        /** More than a record's framing takes in either cluster, even if it has a batch and a transaction to itself. */
        private static final int FRAMING_BYTES = 200;

        static Entry of(ConsumerRecord<byte[], byte[]> record) {
            var parts = new ArrayList<byte[]>();
            parts.add(record.key());
            parts.add(record.value());
            for (var header : record.headers()) {
                parts.add(header.key().getBytes(StandardCharsets.UTF_8));
                parts.add(header.value());
            }
            var content = digest(parts);
            var key = record.key() == null ? content : digest(parts.subList(0, 1));
            int bytes = FRAMING_BYTES + parts.stream().mapToInt(it -> it == null ? 0 : it.length).sum();
            return new Entry(record.offset(), record.timestamp(), key, content, record.value() == null, bytes);
        }

        /** MirrorMaker gives a time to a record that has none. */
        boolean isCopiedAs(Entry twin) {
            return twin != null && content.equals(twin.content) && (timeMs == twin.timeMs || timeMs < 0);
        }

        long ageMs() {
            return System.currentTimeMillis() - timeMs;
        }

        private static UUID digest(List<byte[]> parts) {
            try {
                var digest = MessageDigest.getInstance("SHA-256");
                for (var part : parts) {
                    digest.update(ByteBuffer.allocate(4).putInt(part == null ? -1 : part.length).array());
                    digest.update(part == null ? new byte[0] : part);
                }
                var bytes = ByteBuffer.wrap(digest.digest());
                return new UUID(bytes.getLong(), bytes.getLong());
            } catch (NoSuchAlgorithmException error) {
                throw new IllegalStateException(error);
            }
        }
    }

    /** A partition's committed records, from the newest back, read in windows of offsets. */
    private static class Backwards {
        private static final long MAX_WINDOW = 1 << 17;

        private final Cluster cluster;
        private final Log log;
        private Deque<Entry> window = new ArrayDeque<>();
        private long windowStart;
        private long width = 256;
        /** The partition's last record, once it has been taken. */
        Entry last;
        long takenBytes;

        Backwards(Cluster cluster, Log log) {
            this.cluster = cluster;
            this.log = log;
            windowStart = log.stableEnd;
        }

        /** Gives null once there are no more. */
        Entry take() {
            while (window.isEmpty() && windowStart > log.start) {
                long end = windowStart;
                windowStart = Math.max(log.start, end - width);
                window = cluster.read(log, windowStart, end, Integer.MAX_VALUE);
                // Markers, aborted records and compaction leave gaps of any size.
                width = window.isEmpty() ? 2 * width : Math.min(4 * width, MAX_WINDOW);
            }
            var record = window.pollLast();
            last = last == null ? record : last;
            takenBytes += record == null ? 0 : record.bytes;
            return record;
        }
    }

    private static class Cluster implements AutoCloseable {
        private static final Duration READ_TIMEOUT = Duration.ofMinutes(1);

        private final String brokers;
        private final Admin admin;
        private final KafkaConsumer<byte[], byte[]> consumer;

        Cluster(String brokers, String configFile) throws IOException {
            this.brokers = brokers;
            var settings = new Properties();
            if (configFile != null) {
                try (var file = Files.newInputStream(Path.of(configFile))) {
                    settings.load(file);
                } catch (IOException error) {
                    throw new IOException(configFile + " cannot be read: " + error, error);
                }
            }
            settings.put("bootstrap.servers", brokers);
            admin = ask(() -> Admin.create(settings));
            // The file may be the application's own, whose group must not be touched.
            settings.remove("group.id");
            settings.putAll(Map.of(
                    "enable.auto.commit", false,
                    "allow.auto.create.topics", false,
                    "isolation.level", "read_committed",
                    "auto.offset.reset", "earliest",
                    "fetch.max.wait.ms", 10));
            consumer = ask(() -> new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer()));
        }

        String id() {
            return ask(() -> admin.describeCluster().clusterId().get());
        }

        Map<String, Topic> topics(Predicate<String> isWanted) {
            return ask(() -> {
                var names = admin.listTopics().names().get().stream().filter(isWanted).toList();
                var partitions = new HashMap<String, List<TopicPartition>>();
                admin.describeTopics(names).allTopicNames().get().forEach((name, it) -> partitions.put(
                        name, IntStream.range(0, it.partitions().size()).mapToObj(number -> new TopicPartition(name, number)).toList()));
                var all = partitions.values().stream().flatMap(List::stream).toList();
                var starts = listOffsets(all, OffsetSpec.earliest(), IsolationLevel.READ_UNCOMMITTED);
                var stableEnds = listOffsets(all, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
                var ends = listOffsets(all, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
                var resources = names.stream().map(it -> new ConfigResource(ConfigResource.Type.TOPIC, it)).toList();
                var topics = new TreeMap<String, Topic>();
                admin.describeConfigs(resources).all().get().forEach((topic, config) -> {
                    var logs = partitions.get(topic.name()).stream().map(it -> new Log(it, starts.get(it), stableEnds.get(it), ends.get(it)));
                    topics.put(topic.name(), new Topic(new Settings(config), logs.toList()));
                });
                return topics;
            });
        }

        private Map<TopicPartition, Long> listOffsets(Collection<TopicPartition> partitions, OffsetSpec which, IsolationLevel level)
                throws Exception {
            var asked = new HashMap<TopicPartition, OffsetSpec>();
            partitions.forEach(it -> asked.put(it, which));
            var offsets = new HashMap<TopicPartition, Long>();
            admin.listOffsets(asked, new ListOffsetsOptions(level)).all().get().forEach((partition, it) -> offsets.put(partition, it.offset()));
            return offsets;
        }

        Map<TopicPartition, Long> offsets(String group) {
            var offsets = new HashMap<TopicPartition, Long>();
            if (!group.equals(NO_GROUP)) {
                ask(() -> admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get())
                        .forEach((partition, it) -> offsets.compute(partition, (same, none) -> it == null ? null : it.offset()));
            }
            return offsets;
        }

        /** The first committed record from this offset on, if there is one. */
        Entry next(Log log, long offset) {
            return read(log, Math.max(offset, log.start), log.stableEnd, 1).peekFirst();
        }

        Deque<Entry> read(Log log, long start, long end, int enough) {
            return ask(() -> {
                var records = new ArrayDeque<Entry>();
                consumer.assign(List.of(log.partition));
                consumer.seek(log.partition, start);
                long movedAt = System.nanoTime();
                for (long position = start; position < end && records.size() < enough; ) {
                    for (var record : consumer.poll(Duration.ofMillis(100))) {
                        if (record.offset() < end) {
                            records.add(Entry.of(record));
                        }
                    }
                    if (consumer.position(log.partition) > position) {
                        position = consumer.position(log.partition);
                        movedAt = System.nanoTime();
                    } else if (System.nanoTime() - movedAt > READ_TIMEOUT.toNanos()) {
                        throw new IOException(log.partition + " gives nothing from offset " + position);
                    }
                }
                return records;
            });
        }

        /** Its errors name the cluster and their first cause. */
        private <T> T ask(Callable<T> call) {
            try {
                return call.call();
            } catch (Exception error) {
                Throwable cause = error;
                while (cause.getCause() != null) {
                    cause = cause.getCause();
                }
                throw new IllegalStateException(brokers + ": " + cause.getMessage() + " (" + cause.getClass().getSimpleName() + ")", error);
            }
        }

        @Override
        public void close() {
            consumer.close();
            admin.close(Duration.ZERO);
        }
    }
}
