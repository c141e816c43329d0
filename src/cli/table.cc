// Every command but the bench's, in the order of --help.
#include "cli/commands.h"

namespace tidelock::cli {

void add_all(Commands& commands) {
  commands.begin_family("Getting a lease");
  add_lease_grants(commands);
  add_run(commands);
  commands.begin_family("Keeping or ending a lease");
  add_lease_changes(commands);
  commands.begin_family("Looking at leases");
  add_lease_reads(commands);
  add_why(commands);
  add_lease_watches(commands);
  add_audit(commands);
  commands.begin_family("Gangs");
  add_gangs(commands);
  commands.begin_family("Elections");
  add_campaign(commands);
  add_election_watches(commands);
  commands.begin_family("Records");
  add_records(commands);
  add_spaces(commands);
  commands.begin_family("Running a cluster");
  add_up(commands);
  add_operations(commands);
  add_servers(commands);
  add_monitoring(commands);
  add_gateway(commands);
  add_etcd(commands);
  commands.begin_family("Maintenance");
  add_maintenance(commands);
  add_member_commands(commands);
  add_reconfiguration(commands);
  add_backups(commands);
  add_trust_disks(commands);
  add_accept_loss(commands);
  add_shorten_wait(commands);
  commands.begin_family("Principals and keys");
  add_principals(commands);
  add_cluster_key(commands);
}

}  // namespace tidelock::cli
