package fraud;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;

/**
 * The event that passes through the pipeline, with the rules that both jobs apply to it. It is JSON, its key is the card, and
 * its record's time is when the card was used.
 *
 * @param number counts the card's payments from 1, so that one which is lost, repeated or out of order shows
 * @param earlier how many of the card's payments came before it in the same window
 * @param balanceCents the card's, with this payment
 */
public record Payment(String card, long number, String merchant, long cents, int earlier, long risk, long balanceCents) {
    static final Duration WINDOW = Duration.ofSeconds(10);
    private static final long MAX_RISK = 90;
    private static final ObjectMapper JSON = new ObjectMapper();

    Payment counted(int earlier) {
        return new Payment(card, number, merchant, cents, earlier, risk, balanceCents);
    }

    Payment scored(long merchantsRisk) {
        return new Payment(card, number, merchant, cents, earlier, cents / 400 + merchantsRisk + 10L * earlier, balanceCents);
    }

    /** One that is too risky is declined, and leaves the balance as it was. */
    Payment settled(long balanceBefore) {
        return new Payment(card, number, merchant, cents, earlier, risk, balanceBefore + (risk <= MAX_RISK ? cents : 0));
    }

    byte[] encode() {
        try {
            return JSON.writeValueAsBytes(this);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    static Payment decode(byte[] bytes) {
        try {
            return JSON.readValue(bytes, Payment.class);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
