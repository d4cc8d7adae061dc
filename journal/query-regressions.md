# 77 queries before and after segments

No query was meant to get slower with segments. `benchmarks/peers/one_build.py` ran `4a2007b` (old) and `4c0ba16` (new) alternately,
three times each, on an idle host, with seed 41 and no cached aggregates. Warm runs were 11% slower by geometric mean, and first runs
were equal. The tables fit in memory, so the old build read decoded columns from its cache, whereas the new one unpacks them; that
cause was not isolated. A second cause was found afterwards: setup used most of a node's JIT warm-up (fixed in `08c4a76`).
`1d4ad93` pushes the subquery of `one_customer` into the scan. Neither change was measured again.

Milliseconds, as median (range). "Warm" is the median of the second to sixth instance. DuckDB 1.5 read Parquet, in one run.

| query | old, first | new, first | old, warm | new, warm | DuckDB, warm |
| --- | --- | --- | --- | --- | --- |
| `D1` | 1,713 (1,637–2,366) | 1,721 (1,658–1,724) | 9.2 (8.6–13) | 12 (10–13) | 212 |
| `D2` | 1,474 (998–3,940) | 1,183 (941–1,606) | 9.2 (7.9–11) | 11 (11–14) | 235 |
| `D3` | 115 (115–123) | 78 (74–87) | 15 (14–16) | 17 (16–19) | 389 |
| `D4` | 51 (42–51) | 386 (36–637) | 14 (14–17) | 19 (18–19) | 633 |
| `A1` | 1,448 (1,296–1,698) | 1,435 (1,384–1,439) | 53 (43–56) | 57 (55–60) | 487 |
| `A2` | 700 (666–777) | 791 (749–791) | 165 (149–201) | 155 (145–158) | 378 |
| `A3` | 1,586 (1,498–2,211) | 1,096 (1,091–1,143) | 37 (36–45) | 49 (47–51) | 298 |
| `E1` | 107 (103–120) | 111 (104–124) | 69 (65–71) | 64 (60–70) | 615 |
| `E2` | 169 (161–182) | 190 (188–232) | 125 (120–199) | 133 (107–151) | 650 |
| `three_keys` | 221 (158–222) | 136 (129–146) | 117 (109–123) | 72 (66–82) | 529 |
| `distinct_by_store` | 486 (449–724) | 306 (299–347) | 270 (262–302) | 273 (253–299) | 325 |
| `two_distincts` | 317 (258–317) | 225 (222–255) | 181 (174–187) | 227 (210–245) | 250 |
| `exists_sale` | 273 (267–328) | 266 (258–283) | 71 (67–74) | 70 (62–73) | 721 |
| `in_subquery` | 252 (236–264) | 201 (174–406) | 66 (63–70) | 70 (67–75) | 239 |
| `new_customers` | 301 (283–325) | 332 (323–375) | 143 (140–146) | 153 (146–153) | 314 |
| `one_wide_row` | 94 (94–104) | 65 (62–85) | 17 (15–20) | 21 (18–22) | 635 |
| `unique_filter` | 108 (106–110) | 191 (182–206) | 37 (35–37) | 40 (36–44) | 221 |
| `decimal_38` | 322 (300–342) | 219 (198–231) | 129 (127–135) | 136 (135–142) | 634 |
| `self_join` | 427 (322–519) | 344 (339–433) | 73 (68–73) | 76 (73–82) | 164 |
| `string_key` | 327 (319–501) | 618 (577–641) | 244 (224–246) | 265 (261–284) | 268 |
| `text_search` | 396 (392–1,035) | 249 (247–252) | 62 (57–64) | 61 (58–65) | 232 |
| `top_wide_rows` | 251 (248–387) | 40 (39–47) | 16 (15–18) | 18 (17–18) | 713 |
| `latest_rows` | 41 (38–51) | 40 (29–47) | 12 (11–15) | 16 (12–17) | 660 |
| `correlated_mean` | 143 (136–185) | 152 (143–152) | 91 (84–103) | 101 (93–106) | 267 |
| `time_functions` | 368 (348–447) | 252 (248–277) | 154 (142–156) | 132 (131–134) | 364 |
| `rollup` | 164 (155–236) | 264 (238–269) | 33 (30–38) | 31 (30–32) | 836 |
| `full_join` | 178 (159–207) | 186 (186–209) | 67 (67–76) | 72 (69–77) | 389 |
| `many_wide_rows` | 1,921 (1,869–5,005) | 2,127 (2,102–2,260) | 55 (51–73) | 71 (64–73) | 682 |
| `profile_groups` | 220 (199–225) | 290 (270–313) | 99 (96–158) | 111 (101–147) | 449 |
| `monthly_summary` | 437 (429–521) | 283 (257–294) | 206 (199–222) | 199 (194–211) | 867 |
| `year_over_year` | 1,028 (990–1,436) | 872 (849–928) | 129 (127–136) | 150 (145–163) | 825 |
| `calendar_month` | 105 (89–117) | 80 (76–92) | 9.4 (9.3–10) | 12 (10–12) | 194 |
| `cast_to_date` | 16 (16–20) | 16 (14–26) | 6.2 (6.0–6.6) | 8.3 (8.0–9.2) | 57 |
| `share_of_total` | 124 (121–141) | 131 (127–138) | 65 (64–76) | 59 (58–60) | 652 |
| `best_in_category` | 231 (222–244) | 218 (194–236) | 203 (189–204) | 189 (180–215) | 576 |
| `purchase_frequency` | 302 (276–317) | 320 (296–336) | 269 (256–284) | 325 (290–338) | 420 |
| `cohorts` | 545 (474–608) | 552 (512–562) | 455 (433–460) | 526 (468–558) | 699 |
| `lost_customers` | 207 (185–214) | 214 (211–234) | 175 (174–194) | 200 (182–224) | 464 |
| `unsold_products` | 193 (188–236) | 237 (220–272) | 162 (158–176) | 149 (147–152) | 378 |
| `all_stores` | 125 (113–171) | 189 (187–196) | 32 (27–32) | 35 (32–36) | 339 |
| `price_bands` | 99 (94–117) | 108 (99–112) | 73 (68–76) | 69 (67–76) | 322 |
| `name_search` | 229 (187–229) | 166 (160–188) | 89 (87–91) | 88 (88–89) | 481 |
| `average_basket` | 371 (357–381) | 462 (436–482) | 262 (259–282) | 349 (304–384) | 561 |
| `bought_together` | 210 (166–264) | 149 (134–164) | 96 (93–97) | 106 (101–107) | 601 |
| `table_overview` | 288 (285–367) | 194 (180–204) | 131 (129–142) | 166 (165–175) | 293 |
| `sum_by_channel` | 68 (67–68) | 97 (89–102) | 59 (56–60) | 74 (70–78) | 377 |
| `five_columns` | 483 (449–575) | 239 (228–262) | 165 (138–166) | 195 (184–204) | 767 |
| `price_range` | 41 (36–44) | 150 (114–163) | 23 (23–26) | 23 (22–23) | 445 |
| `one_customer` | 844 (728–1,121) | 289 (279–304) | 139 (131–148) | 162 (162–181) | 425 |
| `disjunction` | 160 (139–162) | 167 (140–170) | 126 (122–137) | 142 (141–145) | 381 |
| `store_list` | 121 (119–124) | 144 (119–227) | 84 (73–84) | 85 (85–88) | 386 |
| `one_sku` | 42 (38–47) | 130 (122–158) | 31 (31–34) | 44 (43–48) | 34 |
| `long_lengths` | 108 (104–108) | 102 (99–108) | 51 (46–52) | 55 (48–56) | 186 |
| `long_sparse` | 21 (20–22) | 27 (23–31) | 13 (12–15) | 19 (18–21) | 203 |
| `long_sort` | 94 (71–104) | 81 (67–82) | 44 (43–55) | 51 (45–52) | 132 |
| `Q1` | 622 (610–681) | 309 (285–324) | 203 (200–220) | 178 (176–183) | 270 |
| `Q2` | 672 (622–687) | 687 (591–726) | 24 (23–24) | 33 (28–34) | 92 |
| `Q3` | 2,114 (2,054–2,213) | 2,217 (2,209–2,242) | 27 (26–29) | 30 (28–39) | 223 |
| `Q4` | 305 (275–307) | 259 (237–260) | 73 (70–74) | 77 (72–92) | 155 |
| `Q5` | 277 (243–283) | 199 (181–200) | 36 (34–38) | 44 (42–47) | 246 |
| `Q6` | 27 (27–28) | 69 (49–81) | 17 (17–18) | 20 (17–20) | 101 |
| `Q7` | 249 (238–255) | 1,111 (1,087–1,140) | 25 (25–25) | 31 (30–36) | 217 |
| `Q8` | 341 (329–365) | 334 (332–353) | 18 (18–19) | 21 (19–21) | 295 |
| `Q9` | 1,148 (1,138–1,180) | 1,349 (1,273–1,359) | 170 (164–172) | 86 (82–91) | 714 |
| `Q10` | 543 (529–547) | 466 (433–554) | 34 (32–36) | 44 (39–47) | 305 |
| `Q11` | 78 (69–82) | 121 (120–125) | 26 (26–28) | 30 (29–34) | 50 |
| `Q12` | 817 (811–868) | 846 (830–885) | 22 (20–22) | 29 (27–31) | 157 |
| `Q13` | 520 (499–536) | 365 (343–370) | 169 (162–171) | 157 (152–159) | 442 |
| `Q14` | 48 (47–65) | 56 (54–58) | 14 (13–15) | 17 (16–18) | 177 |
| `Q15` | 120 (117–134) | 123 (115–138) | 86 (86–97) | 89 (83–89) | 134 |
| `Q16` | 251 (232–256) | 291 (267–294) | 71 (69–73) | 84 (78–87) | 107 |
| `Q17` | 231 (230–239) | 265 (265–306) | 28 (27–28) | 40 (39–50) | 184 |
| `Q18` | 602 (548–626) | 623 (558–670) | 347 (347–356) | 395 (390–412) | 388 |
| `Q19` | 119 (112–121) | 130 (125–147) | 27 (26–30) | 34 (33–35) | 220 |
| `Q20` | 433 (420–438) | 215 (211–220) | 50 (44–55) | 58 (54–60) | 202 |
| `Q21` | 1,060 (1,060–1,087) | 1,181 (1,147–1,529) | 374 (368–380) | 428 (422–462) | 984 |
| `Q22` | 324 (324–368) | 343 (313–368) | 85 (84–96) | 99 (99–100) | 117 |

## Against `64e145e1`

The 55 retail queries ran on the last 110 days of `host`, which are 30M sales, with two workers of 5 GB for each build. The clusters answered each instance in turn on the same three cores
of a busy Xeon. Ranges longer than a week were cut to 8 days. A figure is the median ratio of the elapsed times, of at least five instances. The geometric mean of one whole pass was 0.69; much of that
comes from a few queries for which `64e145e1` broadcasts the sales. The first answers of up to 2,000 rows were compared between the builds. Seven differ, all with a quotient or a `date_trunc` of a date, whose types have changed.

| cause | query | before | after | fix |
| --- | --- | --- | --- | --- |
| The count of distinct products became accurate, so 30 days had fewer than two sales for each. The join then probed a shared image of all sales | `exists_sale`, 30 days | 55, 5.4 | 1.12 | Duplicates are counted in the whole table |
| The first fix applied only if the image would be shared; otherwise the join was partitioned | `exists_sale`, 20 days; then 15 days | 14 | 0.85 | The condition was removed |
| The casts' loops ran three times slower on one worker, probably before their final compilation | `decimal_38` | 1.9 to 2.3 | 0.72 | Simpler loops, and one for the extremes of 128-bit values |
| Extracting a method from the loop of `min` and `max`, as part of this work | `table_overview`; `five_columns` | 1.7; 1.4 | 1.02, 0.89; 1.03 | Restored |
| Validating UTF-8 had one dependent load for each word | `long_lengths` | 1.14, 1.06 | 0.58 | A first loop over ASCII words |

Of the six queries that an earlier run had found over 10% slower, D3 (0.79 to 0.91), `calendar_month` (0.97, 1.04) and `string_key` (0.89 to 1.01) are not. These are, or may be:

| query | every warm measurement | cause |
| --- | --- | --- |
| `correlated_mean` | 1.28, 1.24, 1.26, 1.24 | The average is now a `NUMERIC`: its arithmetic took 97 ms against 35 |
| `text_search` | 1.01, 1.14, 1.07, 1.36 | Unknown. Its column exceeds the cache, and LZ4 has 23% of the samples against 17% |
| `long_sort` | 1.21, 1.11, 1.12 | Unknown; it reads the same column |
| `one_sku` | 1.36, 1.17, 1.03 | Unknown |
| `profile_groups` | 1.09, 1.44, 1.19 | Unknown; the CPU's ratios were 1.05, 1.44 and 0.98 |
| `top_wide_rows` | 1.05, 1.12, 1.05 | Probably noise |
| `self_join` | 0.27, 1.15, 0.20 | Unknown; the new build's time varied tenfold |

In the first minute of a JVM, the same queries measured up to 2.6, so this method resolves 10% only for the short ones.

One instance of each of the seven queries whose answers differ from those of `64e145e1` was compared with DuckDB's on `small`. All rows agree to nine digits.
