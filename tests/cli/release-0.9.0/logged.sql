INSERT INTO later.marks VALUES (2, '17/0', NULL);
