import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import org.postgresql.PGConnection;
import org.postgresql.replication.PGReplicationConnection;

/** Makes a slot with pgjdbc, and prints the kinds of message that each of two streams then gets. */
public final class FeedTest {
    private FeedTest() {}

    public static void main(String[] arguments) throws SQLException {
        try (var db = connect(""); var consumer = connect(REPLICATION)) {
            replication(consumer).createReplicationSlot().logical()
                    .withSlotName("jdbc").withOutputPlugin("pgoutput").make();
            db.createStatement().execute("INSERT INTO loose VALUES ('first')");
            db.createStatement().execute("INSERT INTO loose VALUES ('second')");
            readOne(consumer, "first");
        }
        try (var consumer = connect(REPLICATION)) {
            readOne(consumer, "second");
            replication(consumer).dropReplicationSlot("jdbc");
        }
    }

    private static final String REPLICATION =
            "?replication=database&preferQueryMode=simple&assumeMinServerVersion=10";

    private static Connection connect(String options) throws SQLException {
        Map<String, String> env = System.getenv();
        String url = "jdbc:postgresql://%s:%s/%s%s"
                .formatted(env.get("PGHOST"), env.get("PGPORT"), env.get("PGDATABASE"), options);
        return DriverManager.getConnection(url, env.get("PGUSER"), env.get("PGPASSWORD"));
    }

    private static PGReplicationConnection replication(Connection consumer) throws SQLException {
        return consumer.unwrap(PGConnection.class).getReplicationAPI();
    }

    /** Reads and confirms one transaction. A message that has the word gets a star. */
    private static void readOne(Connection consumer, String word) throws SQLException {
        var options = replication(consumer).replicationStream().logical().withSlotName("jdbc")
                .withSlotOption("proto_version", 1).withSlotOption("publication_names", "books");
        try (var stream = options.start()) {
            String message;
            do {
                ByteBuffer bytes = stream.read();
                message = StandardCharsets.ISO_8859_1.decode(bytes).toString();
                System.out.print(message.charAt(0) + (message.contains(word) ? "*" : ""));
            } while (message.charAt(0) != 'C');
            stream.setFlushedLSN(stream.getLastReceiveLSN());
            stream.forceUpdateStatus();
        }
        System.out.println();
    }
}
