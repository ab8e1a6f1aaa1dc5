// Kafka's own producers, for the benchmark to drive. Each connection has one. src/kafka/producer.rs is the other end.
//
// A request is a count of fields and then the fields, each with its length in front. The first names it.
// Every request but `send` is answered with two such fields: what went wrong, and the acknowledgements so far.

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.*;
import java.net.*;
import java.nio.ByteBuffer;
import java.time.*;
import java.time.temporal.ChronoUnit;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;

public class Producers {
    private KafkaProducer<byte[], byte[]> producer;
    private boolean transactional;
    private long sent;
    /** For each event outside a transaction: its number, and when it was acknowledged, or 0 if it failed. */
    private final ByteArrayOutputStream acknowledgements = new ByteArrayOutputStream();
    /** Why the open transaction lacks an event, and so must not commit. */
    private volatile Exception failure;

    public static void main(String[] arguments) throws IOException {
        var listener = new ServerSocket(0, 4096, InetAddress.getByName("127.0.0.1"));
        System.out.println("listening on 127.0.0.1:" + listener.getLocalPort());
        while (true) {
            var socket = listener.accept();
            new Thread(() -> new Producers().serve(socket)).start();
        }
    }

    private void serve(Socket socket) {
        try (socket) {
            socket.setTcpNoDelay(true);
            var in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16));
            var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
            while (true) {
                var fields = new byte[in.readInt()][];
                for (int index = 0; index < fields.length; index++) {
                    in.readFully(fields[index] = new byte[in.readInt()]);
                }
                if (text(fields[0]).equals("send")) {
                    send(new ProducerRecord<>(text(fields[1]), fields[2], fields[3]));
                } else {
                    answer(out, Arrays.stream(fields).map(Producers::text).toList());
                }
            }
        } catch (IOException closed) {
            if (producer != null) producer.close(Duration.ZERO);
        }
    }

    private void send(ProducerRecord<byte[], byte[]> event) {
        long number = sent++;
        Callback done = (where, error) -> {
            if (!transactional) {
                long wallUs = error == null ? ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) : 0;
                acknowledgements.writeBytes(ByteBuffer.allocate(16).putLong(number).putLong(wallUs).array());
            } else if (error != null) {
                failure = error;
            }
        };
        try {
            producer.send(event, done);
        } catch (RuntimeException error) {
            done.onCompletion(null, error);
        }
    }

    private void answer(DataOutputStream out, List<String> words) throws IOException {
        byte[][] fields = {{}, {}};
        try {
            obey(words);
        } catch (Exception error) {
            fields[0] = (error + ", from " + error.getCause()).getBytes(UTF_8);
        }
        synchronized (acknowledgements) {
            fields[1] = acknowledgements.toByteArray();
            acknowledgements.reset();
        }
        for (var field : fields) {
            out.writeInt(field.length);
            out.write(field);
        }
        out.flush();
    }

    private void obey(List<String> words) throws Exception {
        switch (words.get(0)) {
            case "connect" -> connect(words.get(1), words.get(2));
            case "collect" -> {}
            case "begin" -> {
                failure = null;
                producer.beginTransaction();
            }
            case "flush" -> producer.flush();
            case "commit" -> commit(words.get(1), words.get(2), words.subList(3, words.size()));
            case "abort" -> producer.abortTransaction();
            default -> throw new IllegalArgumentException(words.get(0));
        }
    }

    private void connect(String topic, String settings) throws IOException {
        var properties = new Properties();
        properties.load(new StringReader(settings));
        producer = new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
        transactional = properties.containsKey("transactional.id");
        if (transactional) producer.initTransactions();
        producer.partitionsFor(topic);
    }

    /** Each of the places is `PARTITION OFFSET`. */
    @SuppressWarnings("removal") // The consumer is in another process, and so cannot give its group.
    private void commit(String group, String topic, List<String> places) throws Exception {
        if (failure != null) throw failure;
        var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
        for (var place : places) {
            var numbers = place.split(" ");
            var partition = new TopicPartition(topic, Integer.parseInt(numbers[0]));
            offsets.put(partition, new OffsetAndMetadata(Long.parseLong(numbers[1])));
        }
        producer.sendOffsetsToTransaction(offsets, new ConsumerGroupMetadata(group));
        producer.commitTransaction();
    }

    private static String text(byte[] field) {
        return new String(field, UTF_8);
    }
}
