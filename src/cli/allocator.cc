// The program is linked with jemalloc, which reads its options from this variable. A node and its units touch
// hundreds of streams and models in turn, and on small pages spend much of their time on misses of the TLB.
extern "C" [[gnu::visibility("default")]] const char* const malloc_conf =
    "thp:always,metadata_thp:always,narenas:4,oversize_threshold:0";
