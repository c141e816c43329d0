/* A throwaway cluster for the tests of a C or C++ program. It needs POSIX, and the command
 * `tidelock` on the PATH or in TIDELOCK_PROGRAM. See docs/testing.md. */
#pragma once

/* NOLINTBEGIN: this is C. */
#include <stdbool.h>
#include <stdio.h>

typedef struct tidelock_test_cluster {
  char config_file[4096]; /* Give both to the client's options. */
  char key_file[4096];
  FILE* output; /* The cluster runs for as long as this is open. */
} tidelock_test_cluster;

/* Deletes the cluster, as the end of the process does. It waits for children that have forked
 * without exec. */
static inline void tidelock_test_cluster_stop(tidelock_test_cluster* cluster) {
  if (cluster->output) pclose(cluster->output);
  cluster->output = NULL;
}

/* Returns once the cluster grants leases. If it returns false, the reason is on standard error. */
static inline bool tidelock_test_cluster_start(tidelock_test_cluster* cluster) {
  cluster->output = popen("exec \"${TIDELOCK_PROGRAM:-tidelock}\" up --temporary", "re");
  if (!cluster->output) {
    perror("tidelock up");
  } else if (fscanf(cluster->output, "TIDELOCK_CONFIG=%4095[^\n] TIDELOCK_KEY=%4095[^\n]",
                    cluster->config_file, cluster->key_file) != 2) {
    tidelock_test_cluster_stop(cluster);
  }
  return cluster->output != NULL;
}
/* NOLINTEND */
