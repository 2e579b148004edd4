# What the console lost or misreported

A day's use in Chromium, as a director and as an engineer, found these. `LiveConsole.Records` has a test for each.

| fault | cause | mend |
| --- | --- | --- |
| Only the last deleted page came back, in one browser, and only if the delete was answered | The browser kept it | The page book keeps the newest 32. Merging is a union cut to the newest, so copies agree in any order |
| A booking that fell due off air was listed as a cut | The schedule's events cannot tell, and the list ignored the log's mark | It reads the mark. A booking that the page did not see fall due is in doubt until its row comes |
| A cancelled booking vanished unseen | Nothing watched for it | The tab remembers its operator's bookings, as it does her locks |
| Nine fallbacks left the monitors 44 px | The strip could take 14% of the window | It has two lines at 800 px, and then shortens each list |
| A path that had lost 30% was ranked last | Loss is a running mean, which forgets in seconds | Each node reports the worst of two minutes, from the history that it keeps anyway, and only if there was any |
| A healthy show had 46 repeats on each output | Frames are due before the first can have come | The receiver counts those that raise no alarm, and the table leaves them out |
| A spare's death said only that it held no seat | A fact named only the teams that its subject sat in | It also names those that it could join |
| A search between two cuts said "None" | It listed only cuts | It adds the last cut of each output before that time |

Merging the fallbacks into one label was the first try for the strip, and left the monitors at 44 px: the same nine outputs were also listed as frozen.

Ranking from the charts' histories would need no new metric, but a request for each pair of nodes. A label `starting` on `output_frames_total` would have changed what incidents and dashboards count.
