/* A user's test in C or C++: of two clients of a throwaway cluster, only the first gets a lease. */
#include <tidelock/testing.h>
#include <tidelock/tidelock.h>

static int acquire(const tidelock_test_cluster* cluster) {
  char error[256];
  tidelock_options options = TIDELOCK_OPTIONS_INIT;
  options.config_file = cluster->config_file;
  options.key_file = cluster->key_file;
  tidelock_client* client = tidelock_open(&options, error, sizeof error);
  if (!client) return -1;
  tidelock_terms terms = TIDELOCK_TERMS_INIT;
  terms.ttl_ms = 300000;
  return tidelock_wait(tidelock_acquire(client, "printer", &terms), TIDELOCK_FOREVER)->status;
}

int main(void) {
  tidelock_test_cluster cluster;
  if (!tidelock_test_cluster_start(&cluster)) return 2;
  const bool holds = acquire(&cluster) == TIDELOCK_OK && acquire(&cluster) == TIDELOCK_BUSY;
  tidelock_test_cluster_stop(&cluster);
  return holds && !fopen(cluster.key_file, "r") ? 0 : 1;
}
