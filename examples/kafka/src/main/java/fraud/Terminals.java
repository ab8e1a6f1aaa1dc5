package fraud;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Makes the topics, fills the table of merchants, and then pays until it is stopped. Its argument is BROKERS. */
public class Terminals {
    private static final int CARDS = 500;
    private static final int MERCHANTS = 50;
    private static final int PAUSE_MS = 5;

    public static void main(String[] args) throws Exception {
        Map<String, Object> settings = Map.of("bootstrap.servers", args[0], "request.timeout.ms", 2000);
        try (var admin = Admin.create(settings)) {
            var merchants = topic("merchants").configs(Map.of("cleanup.policy", "compact"));
            var topics = new ArrayList<>(List.of(merchants, topic("payments"), topic("settled")));
            var present = admin.listTopics().names().get();
            topics.removeIf(topic -> present.contains(topic.name()));
            admin.createTopics(topics).all().get();
        }
        var random = new Random();
        var numbers = new long[CARDS];
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer())) {
            for (int merchant = 0; merchant < MERCHANTS; merchant++) {
                var risk = Integer.toString(merchant % 5 * 10).getBytes(UTF_8);
                producer.send(new ProducerRecord<>("merchants", "merchant-" + merchant, risk)).get();
            }
            while (true) {
                int card = random.nextInt(CARDS);
                var merchant = "merchant-" + random.nextInt(MERCHANTS);
                var payment = new Payment("card-" + card, ++numbers[card], merchant, random.nextInt(100, 20_000), 0, 0, 0);
                producer.send(new ProducerRecord<>("payments", payment.card(), payment.encode()), (place, error) -> {
                    if (error != null) {
                        System.err.println(payment + " may not be stored: " + error);
                    }
                });
                Thread.sleep(PAUSE_MS);
            }
        }
    }

    private static NewTopic topic(String name) {
        return new NewTopic(name, 4, (short) 1);
    }
}
