-- Bit strings and network addresses in tables and definitions, and VARIADIC for built-in functions.
SELECT B'0101', X'1f', b'', bit '101', '101'::bit, '101'::"bit", pg_typeof(B'1' || B'0');
-- => 0101|00011111||101|1|101|bit varying
SELECT B'12';
-- => ERROR:  22P02
SELECT 5::bit, 5::bit(4), (-3)::bit(40), 5::int8::bit(66), ARRAY[1, 2]::bit(3)[], x'ffffffff'::int, B'101'::bit(5), B'101'::varbit(2);
-- => 1|0101|1111111111111111111111111111111111111101|000000000000000000000000000000000000000000000000000000000000000101|{001,010}|-1|10100|10
SELECT substring(B'110010' FROM 2 FOR 3), position(B'01' IN B'1101'), overlay(B'0000' PLACING B'11' FROM 2);
-- => 100|3|0110
CREATE TABLE flag (states bit(8) DEFAULT '00000001', path varbit(20) PRIMARY KEY, CHECK (states <> '11111111'));
INSERT INTO flag (path) VALUES (''), ('0'), ('1'), ('00'), ('0000000'), ('00000000'), ('00000001'), ('0000001'), ('1111111'), ('11111110'), ('10');
-- => INSERT 0 11
INSERT INTO flag VALUES ('101', '0101');
-- => ERROR:  22026
INSERT INTO flag VALUES (X'FF', '0101');
-- => ERROR:  23514
INSERT INTO flag VALUES (1, '0101');
-- => ERROR:  42804
INSERT INTO flag (path) VALUES (X'FFFFFF');
-- => ERROR:  22001
INSERT INTO flag (path) VALUES (B'10');
-- => ERROR:  23505
UPDATE flag SET states = set_bit(states, 0, 1) | (length(path)::bit(8) << 1) WHERE path > B'0000001';
-- => UPDATE 4
SELECT path, states, states::int FROM flag ORDER BY path;
-- => |00000001|1
-- => 0|00000001|1
-- => 00|00000001|1
-- => 0000000|00000001|1
-- => 00000000|00000001|1
-- => 00000001|00000001|1
-- => 0000001|00000001|1
-- => 1|10000011|131
-- => 10|10000101|133
-- => 1111111|10001111|143
-- => 11111110|10010001|145
SELECT bit_or(states), bit_and(states), bit_xor(states), json_agg(DISTINCT states) FROM flag;
-- => 10011111|00000001|00011001|["00000001", "10000011", "10000101", "10001111", "10010001"]
SELECT column_name, data_type, character_maximum_length, column_default FROM information_schema.columns WHERE table_name = 'flag' ORDER BY 1;
-- => path|bit varying|20|NULL
-- => states|bit|8|'00000001'::"bit"
ALTER TABLE flag ALTER path TYPE varbit(3);
-- => ERROR:  22001
COPY (SELECT * FROM flag WHERE path = '10') TO STDOUT;
-- => 10000101	10

CREATE TABLE visit (address inet PRIMARY KEY, network cidr DEFAULT '10');
INSERT INTO visit VALUES ('10.0.0.1'), ('10.0.0.1/8'), ('10.0.0.0/8'), ('10.1.0.0/16'), ('10.200.0.1/7'), ('9.255.255.255'), ('::1'), ('::/0'), ('0.0.0.0/0'), ('::ffff:1.2.3.4');
-- => INSERT 0 10
INSERT INTO visit VALUES ('10.0.0.1/32');
-- => ERROR:  23505
INSERT INTO visit VALUES ('1.1.1.1', '1.1.1.1/8');
-- => ERROR:  22P02
UPDATE visit SET network = address WHERE family(address) = 4;
-- => UPDATE 7
SELECT address, address::text, network, address << '10/7', to_jsonb(address) FROM visit ORDER BY visit.address;
-- => 0.0.0.0/0|0.0.0.0/0|0.0.0.0/0|f|"0.0.0.0/0"
-- => 9.255.255.255|9.255.255.255/32|9.255.255.255/32|f|"9.255.255.255"
-- => 10.200.0.1/7|10.200.0.1/7|10.0.0.0/7|f|"10.200.0.1/7"
-- => 10.0.0.0/8|10.0.0.0/8|10.0.0.0/8|t|"10.0.0.0/8"
-- => 10.0.0.1/8|10.0.0.1/8|10.0.0.0/8|t|"10.0.0.1/8"
-- => 10.0.0.1|10.0.0.1/32|10.0.0.1/32|t|"10.0.0.1"
-- => 10.1.0.0/16|10.1.0.0/16|10.1.0.0/16|t|"10.1.0.0/16"
-- => ::/0|::/0|10.0.0.0/8|f|"::/0"
-- => ::1|::1/128|10.0.0.0/8|f|"::1"
-- => ::ffff:1.2.3.4|::ffff:1.2.3.4/128|10.0.0.0/8|f|"::ffff:1.2.3.4"
SELECT min(address), max(network), count(DISTINCT network) FROM visit WHERE address BETWEEN '10.0.0.0/8' AND '11/8'::cidr;
-- => 10.0.0.0/8|10.1.0.0/16|3
SELECT pg_typeof(inet_client_addr()), pg_typeof(client_addr), inet('1.2.3.4') FROM pg_stat_activity WHERE pid = pg_backend_pid();
-- => inet|inet|1.2.3.4

SELECT concat(VARIADIC ARRAY[1, NULL, 3]), concat_ws('-', VARIADIC ARRAY['a', 'b']), format('%2$s %1$L', VARIADIC ARRAY['a', 'b']);
-- => 13|a-b|b 'a'
SELECT concat(VARIADIC NULL::int[]), concat(VARIADIC '{}'::int[]), format('a', VARIADIC NULL::int[]), num_nulls(VARIADIC ARRAY[1, NULL]);
-- => NULL||a|1
SELECT jsonb_build_object(VARIADIC ARRAY['a', '1']), json_build_array(VARIADIC ARRAY[true]), jsonb_build_array(VARIADIC '{}'::int[]);
-- => {"a": "1"}|[true]|[]
SELECT jsonb_extract_path_text('{"a": {"b": 1}}', VARIADIC '{a,b}'), json_extract_path('{"a": 1}', VARIADIC ARRAY['a', NULL]);
-- => 1|NULL
SELECT * FROM concat_ws(',', VARIADIC ARRAY[1, 2]);
-- => 1,2
SELECT concat(VARIADIC 1);
-- => ERROR:  42804
SELECT concat('a', VARIADIC ARRAY[1]);
-- => ERROR:  42883
SELECT length(VARIADIC 'abc');
-- => 3
