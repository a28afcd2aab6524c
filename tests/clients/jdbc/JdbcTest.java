import java.math.BigDecimal;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Runs one case through the PostgreSQL JDBC driver, against the server in the PG variables. */
public final class JdbcTest {
    private final Connection db;

    private JdbcTest(Connection db) {
        this.db = db;
    }

    public static void main(String[] arguments) throws SQLException {
        Map<String, String> env = System.getenv();
        String url = "jdbc:postgresql://%s:%s/%s?targetServerType=primary"
                .formatted(env.get("PGHOST"), env.get("PGPORT"), env.get("PGDATABASE"));
        try (var db = DriverManager.getConnection(url, env.get("PGUSER"), env.get("PGPASSWORD"))) {
            JdbcTest test = new JdbcTest(db);
            test.execute("CREATE TABLE t (id bigserial PRIMARY KEY, name varchar(9) UNIQUE)");
            switch (arguments[0]) {
                case "types" -> test.types();
                case "batches" -> test.batches();
                case "transactions" -> test.transactions();
                case "portals" -> test.portals();
                case "metadata" -> test.metadata();
                default -> throw new IllegalArgumentException(arguments[0]);
            }
        }
        System.out.println("passed");
    }

    /** The driver prepares a statement on its fifth use, and then asks for binary results. */
    private void types() throws SQLException {
        execute("CREATE TABLE every (a int, b numeric(9,3), c float8, d bool, e uuid, f date,"
                + " g timestamptz, h text)");
        List<Object> row = List.of(7, new BigDecimal("-0.050"), 0.1, true, UUID.randomUUID(),
                LocalDate.of(2024, 2, 29), OffsetDateTime.parse("2030-01-01T00:00:01.5Z"), "\u00e9");
        var insert = db.prepareStatement("INSERT INTO every VALUES (?,?,?,?,?,?,?,?) RETURNING *");
        for (int use = 0; use < 8; use++) {
            for (int at = 0; at < row.size(); at++) {
                insert.setObject(at + 1, row.get(at));
            }
            ResultSet found = insert.executeQuery();
            expect(true, found.next());
            for (int at = 0; at < row.size(); at++) {
                expect(row.get(at), found.getObject(at + 1, row.get(at).getClass()));
            }
        }
    }

    private void batches() throws SQLException {
        PreparedStatement insert =
                db.prepareStatement("INSERT INTO t (name) VALUES (?)", Statement.RETURN_GENERATED_KEYS);
        for (int n = 0; n < 1000; n++) {
            insert.setString(1, "n" + n);
            insert.addBatch();
        }
        expect(1000, insert.executeBatch().length);
        expect(column("SELECT id FROM t ORDER BY id"), column(insert.getGeneratedKeys(), "id"));
        insert.addBatch();
        try {
            insert.executeBatch();
            throw new AssertionError("a duplicate was accepted");
        } catch (BatchUpdateException failure) {
            expect("23505", failure.getSQLState());
        }
    }

    private void transactions() throws SQLException {
        db.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
        expect(Connection.TRANSACTION_SERIALIZABLE, db.getTransactionIsolation());
        db.setAutoCommit(false);
        execute("INSERT INTO t (name) VALUES ('kept')");
        Savepoint savepoint = db.setSavepoint();
        execute("INSERT INTO t (name) VALUES ('undone')");
        expectError("22001", "INSERT INTO t (name) VALUES ('far too long')");
        expectError("25P02", "SELECT 1");
        db.rollback(savepoint);
        db.commit();
        db.setReadOnly(true);
        expect(List.of("kept"), column("SELECT name FROM t"));
        expectError("25006", "DELETE FROM t");
    }

    private void portals() throws SQLException {
        execute("INSERT INTO t SELECT generate_series(1, 1000)");
        db.setAutoCommit(false);
        Statement statement = db.createStatement();
        statement.setFetchSize(64);
        ResultSet rows = statement.executeQuery("SELECT id FROM t ORDER BY id");
        execute("DELETE FROM t");
        expect(1000, column(rows, "id").size());
        expect(true, db.isValid(5));
    }

    private void metadata() throws SQLException {
        execute("CREATE TABLE child (t_id bigint REFERENCES t)");
        DatabaseMetaData meta = db.getMetaData();
        String[] tables = {"TABLE"};
        expect("public", db.getSchema());
        expect(List.of("child", "t"), column(meta.getTables(null, "public", "%", tables), "TABLE_NAME"));
        expect(List.of("bigserial", "varchar"), column(meta.getColumns(null, "public", "t", "%"), "TYPE_NAME"));
        expect(List.of("id"), column(meta.getPrimaryKeys(null, "public", "t"), "COLUMN_NAME"));
        expect(List.of("t"), column(meta.getImportedKeys(null, "public", "child"), "PKTABLE_NAME"));
        expect(List.of("t_name_key", "t_pkey"),
                column(meta.getIndexInfo(null, "public", "t", true, false), "INDEX_NAME"));
        ResultSet rows = db.createStatement().executeQuery("SELECT * FROM t");
        expect("bigserial", rows.getMetaData().getColumnTypeName(1));
        expect(9, rows.getMetaData().getPrecision(2));
    }

    private void execute(String sql) throws SQLException {
        try (Statement statement = db.createStatement()) {
            statement.execute(sql);
        }
    }

    private List<String> column(String sql) throws SQLException {
        ResultSet rows = db.createStatement().executeQuery(sql);
        return column(rows, rows.getMetaData().getColumnLabel(1));
    }

    private static List<String> column(ResultSet rows, String name) throws SQLException {
        List<String> values = new ArrayList<>();
        while (rows.next()) {
            values.add(rows.getString(name));
        }
        return values;
    }

    private void expectError(String state, String sql) {
        try {
            execute(sql);
            throw new AssertionError("no error from " + sql);
        } catch (SQLException failure) {
            expect(state, failure.getSQLState());
        }
    }

    private static void expect(Object expected, Object found) {
        if (!expected.equals(found)) {
            throw new AssertionError("expected " + expected + ", found " + found);
        }
    }
}
