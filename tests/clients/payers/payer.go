// Pays through lib/pq and database/sql on their default settings, as paying.py describes.
package main

import (
	"database/sql"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lib/pq"
)

const (
	enter  = "INSERT INTO ledger VALUES ('pq', %v, %v)"
	credit = "UPDATE wallets SET balance = balance + 1 WHERE id = %v %% 100"
)

func pay(db *sql.DB, invoice int64) (err error) {
	switch invoice % 3 {
	case 0:
		_, err = db.Exec(fmt.Sprintf(enter, "$1", 0), invoice)
	case 1:
		_, err = db.Exec(fmt.Sprintf(credit+"; "+enter, invoice, invoice, 1))
	default:
		var refusal *pq.Error
		if err = payInBlock(db, invoice); errors.As(err, &refusal) && refusal.Code == "40001" {
			return pay(db, invoice)
		}
	}
	return err
}

func payInBlock(db *sql.DB, invoice int64) error {
	block, err := db.Begin()
	if err != nil {
		return err
	}
	defer block.Rollback()
	for _, statement := range []string{fmt.Sprintf(credit, "$1"), fmt.Sprintf(enter, "$1", 1)} {
		if _, err := block.Exec(statement, invoice); err != nil {
			return err
		}
	}
	return block.Commit()
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	db, err := sql.Open("postgres", "")
	check(err)
	var (
		invoices atomic.Int64
		isOver   atomic.Bool
		workers  sync.WaitGroup
	)
	for worker := 0; worker < 4; worker++ {
		workers.Add(1)
		go func() {
			defer workers.Done()
			for !isOver.Load() {
				invoice, began := invoices.Add(1)-1, time.Now()
				check(pay(db, invoice))
				fmt.Println(invoice, time.Since(began).Milliseconds())
				time.Sleep(5 * time.Millisecond)
			}
		}()
	}
	_, err = io.ReadAll(os.Stdin)
	check(err)
	isOver.Store(true)
	workers.Wait()
}
