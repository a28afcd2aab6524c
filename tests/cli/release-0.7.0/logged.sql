CALL later.sell(301, 330);
UPDATE later.parcels SET labels = labels || 'late'::text WHERE id % 50 = 0;
UPDATE later.sales SET day = day + 200 WHERE id <= 10;
UPDATE later.tills SET balance = balance - 5 WHERE id = 1;
