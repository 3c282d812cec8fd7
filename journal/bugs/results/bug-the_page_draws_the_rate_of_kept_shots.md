# A job's page divided errors by discarded shots too

**Found by:** a model that wrote none of the code, testing limits and access.

**How it showed:** It drew a postselected point at 7e-5, where `job show` gave 0.006.

**Cause and fix:** The page had no discards. It now takes them from the point's tally.

**Test:** `test_the_page_leaves_discarded_shots_out_of_a_rate`. **Cost:** None.
