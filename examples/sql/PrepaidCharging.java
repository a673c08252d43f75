// Charges a prepaid account exactly once, with JDBC.
//
// Usage: java -cp /usr/share/java/postgresql.jar PrepaidCharging.java URL IMSI CHARGE_ID AMOUNT

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

public class PrepaidCharging {
  public static void main(String[] arguments) throws Exception {
    boolean isCharged = chargeAccount(arguments[0], Long.parseLong(arguments[1]),
        Long.parseLong(arguments[2]), Long.parseLong(arguments[3]));
    System.out.println(isCharged ? "charged" : "insufficient balance");
  }

  /** Returns false if the balance is insufficient. */
  static boolean chargeAccount(String url, long imsi, long chargeId, long amount) throws Exception {
    while (true) {
      String transactionId;
      try (Connection connection = DriverManager.getConnection(url)) {
        connection.setAutoCommit(false);
        // The ID is read first, so that the outcome can be resolved even if the gateway fails.
        transactionId = queryText(connection, "SELECT tessdb_transaction_id()");
        try (PreparedStatement debit = prepareStatement(connection,
                "UPDATE account SET balance = balance - ? WHERE imsi = ? AND balance >= ?",
                amount, imsi, amount);
            PreparedStatement insertion = prepareStatement(connection,
                "INSERT INTO charge VALUES (?, ?, ?)", imsi, chargeId, amount)) {
          if (debit.executeUpdate() == 0) {
            return false;
          }
          insertion.executeUpdate();
          connection.commit();
          return true;
        } catch (SQLException error) {
          if ("40001".equals(error.getSQLState())) {
            continue; // 40001 always means aborted.
          }
          throwUnlessTransient(error);
          System.err.println("resolving " + transactionId + " after " + error.getSQLState());
        }
      }
      String outcome = resolveOutcome(url, transactionId);
      if (outcome.equals("committed")) {
        return true;
      }
      if (!outcome.equals("aborted")) {
        throw new IllegalStateException("the outcome of " + transactionId + " is " + outcome);
      }
    }
  }

  /** Returns the final outcome. Any gateway can answer, once the cluster serves. */
  static String resolveOutcome(String url, String transactionId) throws Exception {
    while (true) {
      try (Connection connection = DriverManager.getConnection(url)) {
        return queryText(connection, "SELECT tessdb_outcome(?)", transactionId);
      } catch (SQLException error) {
        throwUnlessTransient(error);
        Thread.sleep(200);
      }
    }
  }

  /** Class 08 is an unknown outcome or a lost connection. Class 57 is a timeout or an outage. */
  static void throwUnlessTransient(SQLException error) throws SQLException {
    if (!String.valueOf(error.getSQLState()).matches("(08|57)...")) {
      throw error;
    }
  }

  static String queryText(Connection connection, String sql, Object... values) throws SQLException {
    try (PreparedStatement statement = prepareStatement(connection, sql, values);
        ResultSet rows = statement.executeQuery()) {
      rows.next();
      return rows.getString(1);
    }
  }

  static PreparedStatement prepareStatement(Connection connection, String sql, Object... values)
      throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int index = 0; index < values.length; index++) {
      statement.setObject(index + 1, values[index]);
    }
    return statement;
  }
}
