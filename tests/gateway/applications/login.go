// Prints a time as pgx sees it. The PG* variables describe the connection.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/jackc/pgx/v4"
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	ctx := context.Background()
	connection, err := pgx.Connect(ctx, "TimeZone="+os.Getenv("PGTZ"))
	check(err)
	_, err = connection.Exec(ctx, "INSERT INTO login VALUES ($1, '2024-07-01 12:00')", "pgx")
	check(err)
	var text string
	var at time.Time
	row := connection.QueryRow(ctx, "SELECT at::text, at FROM login WHERE driver = $1", "pgx")
	check(row.Scan(&text, &at))
	fmt.Println(text, at.Unix())
}
