-- Extensions: installing, moving and dropping them, and what their functions give.
SELECT uuid_generate_v4();
-- => ERROR:  42883
SELECT digest('a', 'md5');
-- => ERROR:  42883
SELECT name, default_version, installed_version FROM pg_available_extensions WHERE name IN ('plpgsql', 'pgcrypto', 'uuid-ossp') ORDER BY 1;
-- => pgcrypto|1.3|NULL
-- => plpgsql|1.0|1.0
-- => uuid-ossp|1.1|NULL
CREATE EXTENSION nowhere;
-- => ERROR:  0A000
CREATE EXTENSION plpgsql;
-- => ERROR:  42710
CREATE EXTENSION IF NOT EXISTS plpgsql WITH SCHEMA pg_catalog;
CREATE OR REPLACE LANGUAGE plpgsql;
CREATE EXTENSION pgcrypto VERSION '9';
-- => ERROR:  22023
CREATE EXTENSION pgcrypto SCHEMA nowhere;
-- => ERROR:  3F000
CREATE EXTENSION pgcrypto CASCADE CASCADE;
-- => ERROR:  42601
BEGIN;
CREATE EXTENSION "uuid-ossp";
SELECT uuid_nil();
-- => 00000000-0000-0000-0000-000000000000
ROLLBACK;
SELECT uuid_nil();
-- => ERROR:  42883
CREATE FUNCTION uuid_nil() RETURNS int LANGUAGE sql AS 'SELECT 0';
CREATE EXTENSION "uuid-ossp";
-- => ERROR:  42723
DROP FUNCTION uuid_nil;
CREATE EXTENSION "uuid-ossp";
CREATE EXTENSION "uuid-ossp";
-- => ERROR:  42710
CREATE EXTENSION IF NOT EXISTS "uuid-ossp";
CREATE SCHEMA tools;
CREATE EXTENSION pgcrypto WITH SCHEMA tools VERSION '1.3' CASCADE;
SELECT extname, extnamespace::regnamespace, extversion, extrelocatable, obj_description(oid, 'pg_extension') FROM pg_extension ORDER BY 1;
-- => pgcrypto|tools|1.3|t|cryptographic functions
-- => plpgsql|pg_catalog|1.0|f|PL/pgSQL procedural language
-- => uuid-ossp|public|1.1|t|generate universally unique identifiers (UUIDs)
SELECT * FROM pg_available_extension_versions WHERE name IN ('plpgsql', 'pgcrypto') ORDER BY 1;
-- => pgcrypto|1.3|t|t|t|t|NULL|NULL|cryptographic functions
-- => plpgsql|1.0|t|t|t|f|pg_catalog|NULL|PL/pgSQL procedural language
SELECT p.oid::regprocedure::text, proargnames, provolatile FROM pg_proc p JOIN pg_depend d ON d.objid = p.oid AND deptype = 'e'
  JOIN pg_extension e ON e.oid = refobjid AND extname = 'uuid-ossp' ORDER BY 1;
-- => uuid_generate_v1()|NULL|v
-- => uuid_generate_v1mc()|NULL|v
-- => uuid_generate_v3(uuid,text)|{namespace,name}|i
-- => uuid_generate_v4()|NULL|v
-- => uuid_generate_v5(uuid,text)|{namespace,name}|i
-- => uuid_nil()|NULL|i
-- => uuid_ns_dns()|NULL|i
-- => uuid_ns_oid()|NULL|i
-- => uuid_ns_url()|NULL|i
-- => uuid_ns_x500()|NULL|i

-- uuid-ossp.
SELECT uuid_ns_dns(), uuid_ns_url(), uuid_ns_oid(), uuid_ns_x500();
-- => 6ba7b810-9dad-11d1-80b4-00c04fd430c8|6ba7b811-9dad-11d1-80b4-00c04fd430c8|6ba7b812-9dad-11d1-80b4-00c04fd430c8|6ba7b814-9dad-11d1-80b4-00c04fd430c8
SELECT uuid_generate_v3(uuid_ns_url(), 'é'), uuid_generate_v5(name => 'é', namespace => uuid_ns_dns()), uuid_generate_v5(NULL, '');
-- => cf43a1a7-73ba-3f29-a1f8-6a00e2deece6|ebfe0af8-3997-5ade-b634-ba92cf69f557|NULL
SELECT * FROM uuid_generate_v5(uuid_nil(), '');
-- => e129f27c-5103-5c5c-844b-cdf0a15e160d
SELECT count(DISTINCT a), count(DISTINCT b), max(substr(a, 15, 1)), min(substr(b, 15, 1))
  FROM (SELECT uuid_generate_v1mc()::text a, uuid_generate_v4()::text b FROM generate_series(1, 500)) t;
-- => 500|500|1|4
SELECT abs(('x0' || substr(u, 16, 3) || substr(u, 10, 4) || left(u, 8))::bit(64)::bigint / 1e7 - 12219292800 - extract(epoch FROM now())) < 60
  FROM (SELECT uuid_generate_v1()::text u) t;
-- => t

-- pgcrypto.
SELECT digest('a', 'md5');
-- => ERROR:  42883
SET search_path = public, tools;
SELECT h, digest('é', h), hmac('é'::bytea, 'key', h) FROM unnest(ARRAY['md5', 'SHA1', 'sha224', 'sha256', 'sha384', 'sha512']) h;
-- => md5|\x66ddcd97cfdeabb2f6fb8a999b4bc76f|\x9496f9c0cd49fc9e45db2e84a6eec8ee
-- => SHA1|\xbf15be717ac1b080b4f1c456692825891ff5073d|\xd1c10ad1b934c1cc819364a310fc916094f11304
-- => sha224|\x33dd9448e5538d16ddc6df32dd7f16240cac6cb5238c1c22cb33ae66|\x92d417dc51220112148e01fb10c29449653f247085e82ed0ee431466
-- => sha256|\x4a99557e4033c3539de2eb65472017cad5f9557f7a0625a09f1c3f6e2ba69c4c|\xe5eb9b0a697f5df0e9c03ffdd759f4b6edb39204332904d5eb74735b54259255
-- => sha384|\x41a2ddb34dca0b400fa9b73a368307acbed758e85ce50527d1655a263a10e20eefa18f8116767a128877a97c11160a26|\xb5c2a66b3e8b090b8ea1a7959f48d72a1b0a232f19cfecf03932bbb33d29a5422109faa4638f62b8f3c3ea6fadd890c4
-- => sha512|\x9e2ad28633f24451bd4f3c1cb20586a21a44c3aeedbdc01b9cc8fa72917ea7bd689c82b8bf1fef89b911cf8cc46fa2c1ccc10087b2094fd4d3350ecd88526a2c|\xfb12616c13a5e1dbbf0152bd15975b3525a4f75106399cf41fd059da52e771f5565ed187401a5b69aa23ec643339a67b9ee6507bbbe17379ee1d80368ce4d4fa
SELECT hmac('', repeat('k', 200), 'sha256');
-- => \xd6b741e89f8f89acfa4cfc9ed966e0770138ea3e3c1c2ce233bc818a7c29dd8a
SELECT digest('a', 'crc');
-- => ERROR:  22023
SELECT length(gen_random_bytes(1024)), gen_random_bytes(9) = gen_random_bytes(9), tools.gen_random_uuid() IS NULL;
-- => 1024|f|f
SELECT gen_random_bytes(0);
-- => ERROR:  39000
SELECT gen_random_bytes(1025);
-- => ERROR:  39000
SELECT crypt(p, '$2a$04$abcdefghijklmnopqrstuv') FROM unnest(ARRAY['', 'pässword', repeat('x', 72), repeat('x', 99)]) p;
-- => $2a$04$abcdefghijklmnopqrstuubyCG3zY1GIXMyxfivm.ClDiInHzxjiq
-- => $2a$04$abcdefghijklmnopqrstuum174eFeoTj0DHmtuueFaS3Wde4P7wHG
-- => $2a$04$abcdefghijklmnopqrstuubzadhGtS2zEF.gu0yd0opP6cVzb.e0i
-- => $2a$04$abcdefghijklmnopqrstuubzadhGtS2zEF.gu0yd0opP6cVzb.e0i
SELECT crypt('right', h) = h, crypt('wrong', h) = h, left(h, 7), length(gen_salt('bf')) FROM crypt('right', gen_salt('bf', 5)) h;
-- => t|f|$2a$05$|29
SELECT crypt('a', '');
-- => ERROR:  22023
SELECT crypt('a', '$2a$03$abcdefghijklmnopqrstuv');
-- => ERROR:  22023
SELECT crypt('a', '$2a$04$abc');
-- => ERROR:  22023
SELECT gen_salt('bf', 32);
-- => ERROR:  22023
SELECT gen_salt('salty');
-- => ERROR:  22023
SELECT m, encrypt('sixteen bytes ok', k, m), encrypt_iv('sixteen bytes ok', k, 'iv', m), decrypt_iv(encrypt_iv('sixteen bytes ok', k, 'iv', m), k, 'iv', m)
  FROM (VALUES ('aes', 'k'::bytea), ('AES-ecb', repeat('k', 17)::bytea), ('aes-cbc/pad:none', repeat('k', 40)::bytea)) t (m, k);
-- => aes|\xead7ce8c703f369543cd5b0f07ed3a887660e9fc29dc0d74bd9f9f8ccdbd0ae9|\x2d3bc57dbff6b81dc471b07fb4a202e6728744dcc3afe8d0d68ef6c66e2a66ca|\x7369787465656e206279746573206f6b
-- => AES-ecb|\x40098ab3145115d2d5ca1d93e770691bfc8ad73892130952fb916a3167aab673|\x40098ab3145115d2d5ca1d93e770691bfc8ad73892130952fb916a3167aab673|\x7369787465656e206279746573206f6b
-- => aes-cbc/pad:none|\x999e08ef8ad99c5c9c00e0d8cb69a582|\xaf7d97b56d8ba2d8341ffe088d220761|\x7369787465656e206279746573206f6b
SELECT encrypt('short', 'k', 'aes/pad:none');
-- => ERROR:  39000
SELECT decrypt(encrypt('a', 'k', 'aes'), 'j', 'aes');
-- => ERROR:  39000
SELECT encrypt('a', 'k', 'rot13');
-- => ERROR:  22023
SELECT pgp_sym_decrypt(m, 'k') FROM unnest(ARRAY[
  '\xc30d0407030276dd5996b91c413c75d23201a504640ed68ae6db0b548d6f0b43ac44a8a481643187815e97dc1bb3679f639cf026754e0f7d0bd1c3493044e58f49843c',
  '\xc30d04090302888936bbdd1420336fd23701087c26ce26084c1a3535a10d8f2534d3d99fdd3340bf0f19d821f755ffe4001aaa629d9d193f1dadcea173f85f67ebd70c8a9a78af36'
  ]::bytea[]) m;
-- => a
-- => a
SELECT n, length(pgp_sym_encrypt(repeat('é', n), 'k')), pgp_sym_decrypt(pgp_sym_encrypt(repeat('é', n), 'k', o), 'k') = repeat('é', n)
  FROM (VALUES (0, 's2k-count=1024'), (200, 'cipher-algo=aes192'), (5000, 'compress-algo=2, cipher-algo=aes256')) t (n, o);
-- => 0|66|t
-- => 200|468|t
-- => 5000|10074|t
SELECT pgp_sym_decrypt_bytea(pgp_sym_encrypt_bytea('\x00ff', 'k'), 'k');
-- => \x00ff
SELECT pgp_sym_decrypt(pgp_sym_encrypt_bytea('a', 'k'), 'k');
-- => ERROR:  39000
SELECT pgp_sym_decrypt(pgp_sym_encrypt('a', 'k'), 'j');
-- => ERROR:  39000
SELECT pgp_sym_decrypt(set_bit(m, 350, 1 - get_bit(m, 350)), 'k') FROM pgp_sym_encrypt('some text', 'k') m;
-- => ERROR:  39000
SELECT pgp_sym_encrypt('a', 'k', 'what=1');
-- => ERROR:  39000
RESET search_path;

-- Definitions depend on the functions, and follow them to another schema.
CREATE TABLE card (id uuid PRIMARY KEY DEFAULT uuid_generate_v4(), number text);
CREATE UNIQUE INDEX ON card (tools.digest(number, 'sha256'));
INSERT INTO card (number) VALUES ('1'), ('2');
-- => INSERT 0 2
INSERT INTO card (number) VALUES ('1');
-- => ERROR:  23505
DROP FUNCTION uuid_nil();
-- => ERROR:  2BP01
DROP EXTENSION "uuid-ossp";
-- => ERROR:  2BP01
DROP SCHEMA tools;
-- => ERROR:  2BP01
ALTER EXTENSION "uuid-ossp" SET SCHEMA tools;
ALTER EXTENSION "uuid-ossp" UPDATE;
COMMENT ON EXTENSION pgcrypto IS 'ours';
SELECT obj_description(oid, 'pg_extension') FROM pg_extension WHERE extname = 'pgcrypto';
-- => ours
SELECT column_default FROM information_schema.columns WHERE table_name = 'card' AND column_name = 'id';
-- => tools.uuid_generate_v4()
INSERT INTO card (number) VALUES ('3');
-- => INSERT 0 1

-- Privileges.
CREATE ROLE extension_user;
GRANT USAGE ON SCHEMA tools TO extension_user;
GRANT SELECT ON card TO extension_user;
REVOKE EXECUTE ON FUNCTION tools.digest(text, text) FROM public;
SET ROLE extension_user;
SELECT tools.uuid_nil(), count(*) FROM card;
-- => 00000000-0000-0000-0000-000000000000|3
SELECT tools.digest('a', 'md5');
-- => ERROR:  42501
CREATE EXTENSION IF NOT EXISTS pgcrypto;
DROP EXTENSION pgcrypto;
-- => ERROR:  42501
RESET ROLE;
DROP EXTENSION "uuid-ossp" CASCADE;
INSERT INTO card (number) VALUES ('4');
-- => ERROR:  23502
SET ROLE extension_user;
CREATE EXTENSION "uuid-ossp";
-- => ERROR:  42501
RESET ROLE;
DROP SCHEMA tools CASCADE;
DROP EXTENSION IF EXISTS pgcrypto;
DROP EXTENSION pgcrypto;
-- => ERROR:  42704
SELECT extname, (SELECT count(*) FROM pg_indexes WHERE tablename = 'card') FROM pg_extension;
-- => plpgsql|1
DROP TABLE card;
DROP ROLE extension_user;
