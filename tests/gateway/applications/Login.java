// Prints a time as JDBC sees it. The driver sends the time zone of the JVM.

import java.sql.*;
import java.util.Map;

public class Login {
  public static void main(String[] arguments) throws SQLException {
    Map<String, String> environment = System.getenv();
    String url = "jdbc:postgresql://%s:%s/tessdb"
        .formatted(environment.get("PGHOST"), environment.get("PGPORT"));
    try (Connection connection = DriverManager.getConnection(
        url, environment.get("PGUSER"), environment.get("PGPASSWORD"))) {
      PreparedStatement insertion = connection.prepareStatement("INSERT INTO login VALUES (?, ?)");
      insertion.setString(1, "jdbc");
      insertion.setTimestamp(2, Timestamp.valueOf("2024-07-01 12:00:00"));
      insertion.executeUpdate();
      ResultSet row = connection.createStatement()
          .executeQuery("SELECT at::text, at FROM login WHERE driver = 'jdbc'");
      row.next();
      System.out.println(row.getString(1) + " " + row.getTimestamp(2).getTime() / 1000);
    }
  }
}
