import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Set;

/** Pays exactly once, whichever node dies or freezes meanwhile. See README.md. */
public final class Pay {
  private static final int TRIES = 50;
  private static final Set<String> PASSING = Set.of("40001", "40P01", "57P01", "57P03");

  /** Any node that answers. A frozen one's kernel still does, so only socketTimeout notices it. */
  private static Connection connect() throws SQLException {
    String options = "loadBalanceHosts=true&connectTimeout=2&socketTimeout=2";
    String url = "jdbc:postgresql://" + System.getenv("BATON_HOSTS") + "/baton?" + options;
    return DriverManager.getConnection(url, System.getenv("PGUSER"), System.getenv("PGPASSWORD"));
  }

  /** Runs a statement, and returns the first value of its result if it has one. */
  private static String run(Connection db, String sql, Object... values) throws SQLException {
    try (PreparedStatement statement = db.prepareStatement(sql)) {
      for (int i = 0; i < values.length; i++) {
        statement.setObject(i + 1, values[i]);
      }
      ResultSet rows = statement.execute() ? statement.getResultSet() : null;
      return rows != null && rows.next() ? rows.getString(1) : null;
    }
  }

  /** Class 08 is a lost connection. Any other code is the application's own problem. */
  private static void pauseOrThrow(SQLException error) throws SQLException, InterruptedException {
    String code = String.valueOf(error.getSQLState());
    if (!code.startsWith("08") && !PASSING.contains(code)) {
      throw error;
    }
    System.err.println("trying again after: " + error.getMessage());
    Thread.sleep(100);
  }

  /** Any node knows. After "aborted", the commit can never happen, even if its node wakes. */
  private static boolean hasCommitted(String xid) throws SQLException, InterruptedException {
    for (int tries = 0; tries < TRIES; tries++) {
      try (Connection db = connect()) {
        String outcome = run(db, "SELECT baton_outcome(?::xid8)", xid);
        System.out.println("looked up " + xid + ": " + outcome);
        return outcome.equals("committed");
      } catch (SQLException error) {
        pauseOrThrow(error);
      }
    }
    throw new SQLException("the outcome is unknown: ask baton_outcome('" + xid + "') later");
  }

  static void pay(long payer, long payee, long amount) throws SQLException, InterruptedException {
    for (int tries = 0; tries < TRIES; tries++) {
      String xid = null;
      try (Connection db = connect()) {
        db.setAutoCommit(false);
        run(db, "INSERT INTO payments VALUES (?, ?, ?)", payer, payee, amount);
        String change = "UPDATE wallets SET balance = balance + ? WHERE id = ?";
        run(db, change, -amount, payer);
        run(db, change, amount, payee);
        xid = run(db, "SELECT pg_current_xact_id()::text");
        db.commit();
        return;
      } catch (SQLException error) {
        pauseOrThrow(error);
      }
      // Without an ID, no commit was sent.
      if (xid != null && hasCommitted(xid)) {
        return;
      }
    }
    throw new SQLException("nothing was paid");
  }

  public static void main(String[] args) throws SQLException, InterruptedException {
    pay(Long.parseLong(args[0]), Long.parseLong(args[1]), Long.parseLong(args[2]));
    System.out.println("paid");
  }
}
