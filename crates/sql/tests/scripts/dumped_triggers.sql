-- pg_dump disables a partition's trigger only after it has made the parent's, since the one depends on the other.
CREATE TABLE payments (year int) PARTITION BY LIST (year);
CREATE TABLE archive PARTITION OF payments FOR VALUES IN (2020);
CREATE FUNCTION fee() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
CREATE TRIGGER fee BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION fee();
CREATE TRIGGER own BEFORE INSERT ON archive FOR EACH ROW EXECUTE FUNCTION fee();
SELECT own.tgname, own.tgrelid::regclass, deptype, refclassid::regclass, coalesce(parent.tgrelid, refobjid)::regclass
FROM pg_depend JOIN pg_trigger own ON own.oid = objid LEFT JOIN pg_trigger parent ON parent.oid = refobjid
WHERE deptype IN ('P', 'S') ORDER BY deptype;
-- => fee|archive|P|pg_trigger|payments
-- => fee|archive|S|pg_class|archive
