-- Each pair of types is refused, or its key finds parents and children alike.
CREATE TABLE sample (family int, name text, old text, new text);
INSERT INTO sample SELECT family, unnest(names), old, new FROM (VALUES
    (1, '{int2,int4,int8,numeric,float4,float8,oid}'::text[], '12', '13'),
    (2, '{text,varchar(5),char(5),name}', 'ab', 'ac'),
    (3, '{bit(4),varbit}', '1010', '1011'),
    (4, '{inet,cidr}', '10.1.0.0/16', '10.2.0.0/16'),
    (5, '{date,timestamp,timestamptz}', '2030-01-01', '2030-01-02'),
    (6, '{time,interval}', '10:00', '11:00'),
    (7, '{int4[],int8[],text[],varchar[]}', '{1}', '{2}')) it (family, names, old, new);
-- => INSERT 0 24
CREATE FUNCTION try(child text, parent text, old text, new text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    steps text := '';
BEGIN
    EXECUTE format('CREATE TABLE p (k %s PRIMARY KEY)', parent);
    EXECUTE format('CREATE TABLE follows (k %s REFERENCES p ON UPDATE CASCADE ON DELETE CASCADE)', child);
    EXECUTE format('CREATE TABLE holds (k %s REFERENCES p)', child);
    EXECUTE format('INSERT INTO p VALUES (%L)', old);
    EXECUTE format('INSERT INTO follows VALUES (%L)', old);
    EXECUTE format('INSERT INTO holds VALUES (%L)', old);
    BEGIN
        EXECUTE format('INSERT INTO holds VALUES (%L)', new);
    EXCEPTION WHEN foreign_key_violation THEN steps := 'checks ';
    END;
    BEGIN
        DELETE FROM p;
    EXCEPTION WHEN foreign_key_violation THEN steps := steps || 'holds ';
    END;
    DELETE FROM holds;
    EXECUTE format('UPDATE p SET k = %L', new);
    DELETE FROM p;
    RAISE '%leaves %', steps, (SELECT count(*) FROM follows);
EXCEPTION
    WHEN raise_exception THEN RETURN SQLERRM;
    WHEN OTHERS THEN RETURN SQLSTATE;
END $$;
SELECT try(c.name, p.name, c.old, c.new), string_agg(c.name || '>' || p.name, ' ' ORDER BY family, c.name, p.name)
FROM sample c JOIN sample p USING (family) GROUP BY 1 ORDER BY 1;
-- => 42804|float4>int2 float4>int4 float4>int8 float4>numeric float4>oid float8>int2 float8>int4 float8>int8 float8>numeric float8>oid int2>oid numeric>int2 numeric>int4 numeric>int8 numeric>oid oid>float4 oid>float8 oid>int2 oid>int4 oid>int8 oid>numeric name>char(5) interval>time int4[]>int8[] int4[]>text[] int4[]>varchar[] int8[]>int4[] int8[]>text[] int8[]>varchar[] text[]>int4[] text[]>int8[] text[]>varchar[] varchar[]>int4[] varchar[]>int8[] varchar[]>text[]
-- => checks holds leaves 0|float4>float4 float4>float8 float8>float4 float8>float8 int2>float4 int2>float8 int2>int2 int2>int4 int2>int8 int2>numeric int4>float4 int4>float8 int4>int2 int4>int4 int4>int8 int4>numeric int4>oid int8>float4 int8>float8 int8>int2 int8>int4 int8>int8 int8>numeric int8>oid numeric>float4 numeric>float8 numeric>numeric oid>oid char(5)>char(5) char(5)>name char(5)>text char(5)>varchar(5) name>name name>text name>varchar(5) text>char(5) text>name text>text text>varchar(5) varchar(5)>char(5) varchar(5)>name varchar(5)>text varchar(5)>varchar(5) bit(4)>bit(4) bit(4)>varbit varbit>bit(4) varbit>varbit cidr>cidr cidr>inet inet>cidr inet>inet date>date date>timestamp date>timestamptz timestamp>date timestamp>timestamp timestamp>timestamptz timestamptz>date timestamptz>timestamp timestamptz>timestamptz interval>interval time>interval time>time int4[]>int4[] int8[]>int8[] text[]>text[] varchar[]>varchar[]

-- An address within a network is not that network.
CREATE TABLE network (block cidr PRIMARY KEY);
CREATE TABLE route (target inet REFERENCES network);
INSERT INTO network VALUES ('10.1.0.0/16');
-- => INSERT 0 1
INSERT INTO route VALUES ('10.1.0.7/16');
-- => ERROR:  23503
