// Stands in for Android's logging, which gobind's C calls, on a desktop JVM.
#include <stdio.h>
#define __android_log_print(priority, tag, ...) (fprintf(stderr, __VA_ARGS__), fputc('\n', stderr))
