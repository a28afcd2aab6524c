import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicLong;

/** Pays through HikariCP on its default settings, as paying.py describes. */
public final class Payer {
    private static final String ENTER = "INSERT INTO ledger VALUES ('hikari', ?, ";
    private static final String CREDIT = "UPDATE wallets SET balance = balance + 1 WHERE id = ? % 100";
    private static final AtomicLong invoices = new AtomicLong();
    private static volatile boolean isOver;

    public static void main(String[] arguments) throws Exception {
        var pool = new HikariDataSource();
        pool.setJdbcUrl("jdbc:postgresql://%s:%s/baton".formatted(System.getenv("PGHOST"), System.getenv("PGPORT")));
        pool.setUsername(System.getenv("PGUSER"));
        pool.setPassword(System.getenv("PGPASSWORD"));
        for (int worker = 0; worker < 4; worker++) {
            new Thread(() -> work(pool)).start();
        }
        System.in.readAllBytes();
        isOver = true;
    }

    private static void work(HikariDataSource pool) {
        try {
            while (!isOver) {
                long invoice = invoices.getAndIncrement();
                long began = System.nanoTime();
                try (Connection db = pool.getConnection()) {
                    pay(db, invoice);
                }
                System.out.println(invoice + " " + (System.nanoTime() - began) / 1_000_000);
                Thread.sleep(5);
            }
        } catch (SQLException | InterruptedException error) {
            error.printStackTrace();
            System.exit(1);
        }
    }

    private static void pay(Connection db, long invoice) throws SQLException {
        if (invoice % 3 == 0) {
            run(db, ENTER + "0)", invoice);
        } else if (invoice % 3 == 1) {
            run(db, CREDIT + "; " + ENTER + "1)", invoice, invoice);
        } else {
            db.setAutoCommit(false);
            try {
                run(db, CREDIT, invoice);
                run(db, ENTER + "1)", invoice);
                db.commit();
            } catch (SQLException error) {
                if (!"40001".equals(error.getSQLState())) {
                    throw error;
                }
                db.rollback();
                pay(db, invoice);
            }
        }
    }

    private static void run(Connection db, String sql, long... values) throws SQLException {
        try (PreparedStatement statement = db.prepareStatement(sql)) {
            for (int at = 0; at < values.length; at++) {
                statement.setLong(at + 1, values[at]);
            }
            statement.execute();
        }
    }
}
