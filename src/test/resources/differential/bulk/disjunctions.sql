-- Disjunctions that a scan tests on encoded chunks, on fingerprints, or on decoded rows.
SELECT count(*), sum(id) FROM bulk WHERE k = 3 OR n > 100 OR price IS NULL;
SELECT count(*), sum(id) FROM bulk WHERE flag AND (k <> 3 OR id BETWEEN 5000 AND 70000);
SELECT count(*), sum(id) FROM bulk WHERE id > 64 AND k IN (1, 4, 1000000) AND (n IN (0, 7) OR sold_on IS NOT NULL);
SELECT count(*), sum(id) FROM bulk WHERE k IN (1, NULL) OR id = 77;
SELECT count(*), sum(id) FROM bulk WHERE label = 'a' OR label <> 'b' OR k < 0;
SELECT count(*), sum(id) FROM bulk WHERE note = '' OR note = 'a' OR label = 'absent' OR id = 12345;
SELECT count(*), sum(b.id) FROM bulk b JOIN regions r ON r.id = b.k WHERE r.n > 0 OR b.n IS NULL OR r.label = 'a';
SELECT k > 2 OR n < 0 OR flag, k > 2 AND n < 0 AND flag, count(*) FROM bulk GROUP BY 1, 2;
