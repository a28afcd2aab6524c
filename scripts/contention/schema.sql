CREATE TABLE hot (id int PRIMARY KEY, n bigint NOT NULL);
INSERT INTO hot VALUES (1, 0);
CREATE TABLE wallets (id bigint PRIMARY KEY, balance bigint NOT NULL, version bigint NOT NULL, name char(80) NOT NULL);
INSERT INTO wallets SELECT n, 0, 0, 'w' FROM generate_series(1, 1000000) n;
CREATE TABLE entries (id bigserial PRIMARY KEY, wallet bigint NOT NULL, version bigint NOT NULL, amount bigint NOT NULL, running bigint NOT NULL);
ALTER SEQUENCE entries_id_seq CACHE 1000;
CREATE INDEX ON entries (wallet, version);
CREATE TABLE warehouse (w int PRIMARY KEY, ytd bigint NOT NULL, tax int NOT NULL, pad char(80));
CREATE TABLE district (w int, d int, ytd bigint NOT NULL, next_o int NOT NULL, pad char(80), PRIMARY KEY (w, d));
CREATE TABLE customer (w int, d int, c int, balance bigint NOT NULL, pad char(200), PRIMARY KEY (w, d, c));
CREATE TABLE stock (w int, i int, sold int NOT NULL, pad char(100), PRIMARY KEY (w, i));
CREATE TABLE orders (w int, d int, o int, c int, PRIMARY KEY (w, d, o));
CREATE TABLE order_line (w int, d int, o int, n int, i int, PRIMARY KEY (w, d, o, n));
CREATE TABLE history (w int, d int, c int, amount int);
INSERT INTO warehouse SELECT w, 0, 7, '' FROM generate_series(1, 8) w;
INSERT INTO district SELECT w, d, 0, 1, '' FROM generate_series(1, 8) w, generate_series(1, 10) d;
INSERT INTO customer SELECT w, d, c, 0, '' FROM generate_series(1, 8) w, generate_series(1, 10) d, generate_series(1, 1000) c;
INSERT INTO stock SELECT w, i, 0, '' FROM generate_series(1, 8) w, generate_series(1, 30000) i;
CREATE TABLE jobs (id bigserial PRIMARY KEY, payload char(80) NOT NULL);
CREATE TABLE done (id bigint NOT NULL);
INSERT INTO jobs (payload) SELECT 'job' FROM generate_series(1, 2000);
CREATE TABLE concerts (id int PRIMARY KEY, seats_left int NOT NULL CHECK (seats_left >= 0), price int NOT NULL);
CREATE TABLE bookings (request uuid PRIMARY KEY, concert int NOT NULL REFERENCES concerts, seats int NOT NULL, total int NOT NULL);
INSERT INTO concerts SELECT n, 100000000, 20 + n % 80 FROM generate_series(1, 1000) n;
CREATE TABLE counters (tenant int PRIMARY KEY, last int NOT NULL);
CREATE TABLE invoices (tenant int, number int, total int NOT NULL, PRIMARY KEY (tenant, number));
CREATE TABLE invoice_lines (
    tenant int, number int, line int, amount int NOT NULL,
    PRIMARY KEY (tenant, number, line), FOREIGN KEY (tenant, number) REFERENCES invoices
);
