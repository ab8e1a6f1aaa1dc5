package fraud;

import java.time.Duration;
import java.util.Map;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Grouped;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.Produced;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.processor.StateStore;

/** The pipeline in Kafka Streams, exactly once. Its arguments are BROKERS STATE_FOLDER. Run as many as you like. */
public class WithStreams {
    /** Streams drops a payment that comes later than this after its window. */
    private static final Duration GRACE = Duration.ofDays(1);
    private static final long UNKNOWN_MERCHANTS_RISK = 50;
    private static final Serde<String> TEXT = Serdes.String();
    private static final Serde<Payment> PAYMENT =
            Serdes.serdeFrom((topic, it) -> it == null ? null : it.encode(), (topic, it) -> it == null ? null : Payment.decode(it));

    public static void main(String[] args) {
        var builder = new StreamsBuilder();
        var merchants = builder.globalTable("merchants", Consumed.with(TEXT, TEXT));
        builder.stream("payments", Consumed.with(TEXT, PAYMENT))
                .groupByKey()
                .windowedBy(TimeWindows.ofSizeAndGrace(Payment.WINDOW, GRACE))
                .aggregate(() -> null, (card, it, last) -> it.counted(last == null ? 0 : last.earlier() + 1), lastPayment())
                .toStream((window, it) -> window.key())
                .leftJoin(merchants, (card, it) -> it.merchant(), WithStreams::score)
                .groupByKey(Grouped.with("scored", TEXT, PAYMENT))
                .aggregate(() -> null, (card, it, last) -> it.settled(last == null ? 0 : last.balanceCents()), lastPayment())
                .toStream()
                .to("settled", Produced.with(TEXT, PAYMENT));

        var settings = Map.of(
                "application.id", "fraud",
                "bootstrap.servers", args[0],
                "state.dir", args[1],
                "processing.guarantee", "exactly_once_v2",
                "session.timeout.ms", "10000");
        var streams = new KafkaStreams(builder.build(), new StreamsConfig(settings));
        Runtime.getRuntime().addShutdownHook(new Thread(streams::close));
        streams.start();
    }

    private static Payment score(Payment payment, String merchantsRisk) {
        return payment.scored(merchantsRisk == null ? UNKNOWN_MERCHANTS_RISK : Long.parseLong(merchantsRisk));
    }

    /** Without a cache, the store passes every payment on, and not only each card's latest. */
    private static <S extends StateStore> Materialized<String, Payment, S> lastPayment() {
        return Materialized.<String, Payment, S>with(TEXT, PAYMENT).withCachingDisabled();
    }
}
