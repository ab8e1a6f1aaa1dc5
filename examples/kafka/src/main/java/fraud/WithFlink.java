package fraud;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ReadOnlyBroadcastState;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.TransactionNamingStrategy;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.co.KeyedBroadcastProcessFunction;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;
import org.apache.flink.util.OutputTag;
import org.apache.flink.util.function.SerializableFunction;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** The pipeline in Flink, exactly once. Its arguments are BROKERS CHECKPOINTS_FOLDER [CHECKPOINT_TO_RESUME]. */
public class WithFlink {
    public record Merchant(String name, Long risk) {}

    private static final OutputTag<Payment> LATE = new OutputTag<>("late", TypeInformation.of(Payment.class));
    private static final MapStateDescriptor<String, Long> RISKS = new MapStateDescriptor<>("risks", String.class, Long.class);
    private static final ListStateDescriptor<Payment> WAITING = new ListStateDescriptor<>("waiting", Payment.class);

    public static void main(String[] args) throws Exception {
        var settings = new Configuration();
        settings.setString("execution.checkpointing.interval", "2s");
        settings.setString("execution.checkpointing.dir", uri(args[1]));
        settings.setString("execution.checkpointing.externalized-checkpoint-retention", "RETAIN_ON_CANCELLATION");
        if (args.length > 2) {
            settings.setString("execution.state-recovery.path", uri(args[2]));
        }
        var env = StreamExecutionEnvironment.getExecutionEnvironment(settings).setParallelism(2);
        var payments = source(args[0], "payments", new Decoder<>(Payment.class, it -> Payment.decode(it.value())));
        var merchants = source(args[0], "merchants", new Decoder<>(Merchant.class, WithFlink::merchant));

        var counted = env.fromSource(payments, WatermarkStrategy.forBoundedOutOfOrderness(Duration.ofSeconds(1)), "payments")
                .uid("payments")
                .keyBy(Payment::card)
                .window(TumblingEventTimeWindows.of(Payment.WINDOW))
                .sideOutputLateData(LATE)
                .process(new Count())
                .uid("count");
        counted.union(counted.getSideOutput(LATE))
                .keyBy(Payment::card)
                .connect(env.fromSource(merchants, WatermarkStrategy.noWatermarks(), "merchants").uid("merchants").broadcast(RISKS))
                .process(new Score())
                .uid("score")
                .keyBy(Payment::card)
                .map(new Settle())
                .uid("settle")
                .sinkTo(sink(args[0]))
                .uid("settled");
        env.execute("fraud");
    }

    static class Count extends ProcessWindowFunction<Payment, Payment, String, TimeWindow> {
        @Override
        public void process(String card, Context context, Iterable<Payment> window, Collector<Payment> out) {
            int earlier = 0;
            for (var payment : window) {
                out.collect(payment.counted(earlier++));
            }
        }
    }

    /** Two topics come in no set order, so a payment may have to wait for its merchant. The card's later ones wait behind it. */
    static class Score extends KeyedBroadcastProcessFunction<String, Payment, Merchant, Payment> {
        @Override
        public void processElement(Payment payment, ReadOnlyContext context, Collector<Payment> out) throws Exception {
            var waiting = getRuntimeContext().getListState(WAITING);
            waiting.add(payment);
            release(waiting, context.getBroadcastState(RISKS), out);
        }

        @Override
        public void processBroadcastElement(Merchant merchant, Context context, Collector<Payment> out) throws Exception {
            var risks = context.getBroadcastState(RISKS);
            risks.put(merchant.name(), merchant.risk());
            context.applyToKeyedState(WAITING, (card, waiting) -> release(waiting, risks, out));
        }

        private static void release(ListState<Payment> waiting, ReadOnlyBroadcastState<String, Long> risks, Collector<Payment> out)
                throws Exception {
            var rest = new ArrayList<Payment>();
            for (var payment : waiting.get()) {
                if (rest.isEmpty() && risks.contains(payment.merchant())) {
                    out.collect(payment.scored(risks.get(payment.merchant())));
                } else {
                    rest.add(payment);
                }
            }
            waiting.update(rest);
        }
    }

    static class Settle extends RichMapFunction<Payment, Payment> {
        private transient ValueState<Long> balance;

        @Override
        public void open(OpenContext context) {
            balance = getRuntimeContext().getState(new ValueStateDescriptor<>("balance", Long.class));
        }

        @Override
        public Payment map(Payment payment) throws Exception {
            var settled = payment.settled(balance.value() == null ? 0 : balance.value());
            balance.update(settled.balanceCents());
            return settled;
        }
    }

    record Decoder<T>(Class<T> type, SerializableFunction<ConsumerRecord<byte[], byte[]>, T> decode)
            implements KafkaRecordDeserializationSchema<T> {
        @Override
        public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<T> out) {
            if (record.value() != null) {
                out.collect(decode.apply(record));
            }
        }

        @Override
        public TypeInformation<T> getProducedType() {
            return TypeInformation.of(type);
        }
    }

    record Encoder(SerializableFunction<Payment, byte[]> encode) implements SerializationSchema<Payment> {
        @Override
        public byte[] serialize(Payment payment) {
            return encode.apply(payment);
        }
    }

    private static Merchant merchant(ConsumerRecord<byte[], byte[]> record) {
        return new Merchant(new String(record.key(), UTF_8), Long.parseLong(new String(record.value(), UTF_8)));
    }

    private static <T> KafkaSource<T> source(String brokers, String topic, Decoder<T> decoder) {
        return KafkaSource.<T>builder()
                .setBootstrapServers(brokers)
                .setTopics(topic)
                .setGroupId("fraud-" + topic)
                .setDeserializer(decoder)
                .build();
    }

    private static KafkaSink<Payment> sink(String brokers) {
        var serializer = KafkaRecordSerializationSchema.<Payment>builder()
                .setTopic("settled")
                .setKeySerializationSchema(new Encoder(it -> it.card().getBytes(UTF_8)))
                .setValueSerializationSchema(new Encoder(Payment::encode))
                .build();
        return KafkaSink.<Payment>builder()
                .setBootstrapServers(brokers)
                .setRecordSerializer(serializer)
                .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
                .setTransactionalIdPrefix("fraud")
                .setTransactionNamingStrategy(TransactionNamingStrategy.POOLING)
                .build();
    }

    private static String uri(String path) {
        return Path.of(path).toUri().toString();
    }
}
