/* Tidelock's C interface, for C programs and for bindings to other languages. docs/c.md is the
 * guide. Link with `pkg-config --libs tidelock-c`.
 *
 *   char error[256];
 *   tidelock_client* client = tidelock_open(NULL, error, sizeof error);
 *   tidelock_call* call = tidelock_acquire(client, "machine/7", NULL);
 *   const tidelock_result* result = tidelock_wait(call, TIDELOCK_FOREVER);
 *   tidelock_lease* lease = tidelock_take_lease(call, 0);
 *   if (!lease) complain(result->message);
 *   tidelock_call_free(call);
 *   while (lease && tidelock_lease_safe(lease) && work_remains())
 * work(tidelock_lease_token(lease));
 *
 * Calls. A function that returns a tidelock_call returns at once, and never returns NULL. Even bad
 * input is reported in the call's result. Calls that overlap may take effect in any order.
 *
 * Ownership. The caller frees each client, call, lease and queue once, in any order. Freeing NULL
 * does nothing. The library copies every argument before it returns. No pointer may be NULL unless
 * its comment says so. The library aborts the process if memory runs out.
 *
 * Threads. Any thread may use any object, and several may at once, but none during or after its
 * freeing. No function is async-signal-safe. A client renews its leases on a thread of its own,
 * which blocks all signals and never calls the program's code.
 *
 * fork(). In the child, every inherited lease is TIDELOCK_LOST, every inherited client's call ends
 * as TIDELOCK_FORKED, and freeing an inherited object does nothing. Open a new client there.
 *
 * Compatibility. libtidelock-c.so.1 only gains functions, statuses, and fields at the end of the
 * two option structs and of tidelock_result. Treat a status that you do not know as
 * TIDELOCK_UNKNOWN.
 */
#ifndef TIDELOCK_TIDELOCK_H
#define TIDELOCK_TIDELOCK_H

/* NOLINTBEGIN(readability-identifier-naming) */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct tidelock_client tidelock_client;
typedef struct tidelock_call tidelock_call;
typedef struct tidelock_lease tidelock_lease;
typedef struct tidelock_queue tidelock_queue;

#define TIDELOCK_FOREVER INT64_MAX /* As a wait or a timeout. */
#define TIDELOCK_SHARED 1000       /* As a limit: any number of others may share the name. */
#define TIDELOCK_NEWEST UINT64_MAX /* As a revision. */

/* The library's release, such as "0.3.0". */
const char* tidelock_version(void);

/* Nanoseconds on the clock of safe_until: CLOCK_MONOTONIC_RAW plus the time spent suspended. */
int64_t tidelock_now(void);

/* ---- Results ---- */

typedef enum tidelock_status {
  TIDELOCK_OK = 0,

  /* After any of these, the call has won or changed no lease, and never will. */
  TIDELOCK_BUSY = 1,         /* Others hold the name or are ahead in line, or it is cordoned. */
  TIDELOCK_GONE = 2,         /* The lease or ticket has ended, or the handle is wrong. */
  TIDELOCK_REVOKED = 3,      /* The lease runs to its deadline and no further. */
  TIDELOCK_FULL = 4,         /* One of the service's tables, or a quota, is at its limit. */
  TIDELOCK_INVALID = 5,      /* A bad name, TTL, limit or value. */
  TIDELOCK_DENIED = 6,       /* The client's key does not give the right to do that. */
  TIDELOCK_REJECTED = 7,     /* The client's key or version is not the cluster's. */
  TIDELOCK_HISTORY_GONE = 8, /* The service no longer has the changes that were asked for. */
  TIDELOCK_NOT_EXECUTED = 9, /* The service did not answer in time. Calling again is safe. */
  TIDELOCK_CLOSED = 10,      /* The client was closed. */
  TIDELOCK_FORKED = 11,      /* The client belongs to the parent of this process. */

  /* The grant took longer than its TTL to arrive. The client is releasing it. */
  TIDELOCK_TOO_LATE = 12,
  /* The call may have taken effect, or may yet. Until the client is closed it goes on asking, and
   * does with what the call won as tidelock_call_free() does. */
  TIDELOCK_UNKNOWN = 13,
  /* The grant's token is not above one that this client already had. So the cluster has lost saved
   * writes, and somebody else may hold the name. The client is releasing the grant. */
  TIDELOCK_STALE_GRANT = 14,

  TIDELOCK_CONDITION_FAILED = 15, /* The lease in `if_held` has ended. Nothing was done. */
  TIDELOCK_CONFLICT = 16 /* A record is not as `if_revision` or a guard says. Nothing was done. */
} tidelock_status;

/* Whoever has this controls a lease or a transfer ticket, from any client. Keep it secret. As text,
 * for the command line and the other libraries, it is "%" PRIu64 "-%016" PRIx64, and then
 * "-saved" if it is `saved`. */
typedef struct tidelock_handle {
  uint64_t token;
  uint64_t secret;
  bool saved; /* See tidelock_lease_handle(). */
} tidelock_handle;

/* Makes a write end as TIDELOCK_CONDITION_FAILED unless `token` holds `name` when the write takes
 * effect. A NULL name, or a NULL pointer to this, is no condition. */
typedef struct tidelock_condition {
  const char* name;
  uint64_t token;
} tidelock_condition;

/* Who did something. A text is empty, or the time zero, if the service does not know it. */
typedef struct tidelock_actor {
  const char* principal;
  const char* host; /* An IP address, or "CALLER via GATEWAY" with the addresses of both. */
  int64_t unix_ms;  /* On the sequencer's clock. A holder's or a waiter's is a whole second. */
} tidelock_actor;

/* What others can see of a lease. It describes the past: never act on remaining_ms. */
typedef struct tidelock_holder {
  uint64_t token;
  int64_t remaining_ms;
  const char* value; /* Any bytes. */
  size_t value_size;
  uint32_t limit;
  bool in_transfer; /* The name is kept for a ticket that nobody has redeemed yet. */
  bool revoked;
  bool in_gang; /* Then the value is the name of the gang's lease. */
  tidelock_actor by;
} tidelock_holder;

typedef struct tidelock_waiter {
  uint64_t place; /* It fences nothing. */
  tidelock_actor by;
} tidelock_waiter;

typedef struct tidelock_name_info {
  const char* name;
  uint32_t holder_count;
  uint32_t waiter_count;
  const tidelock_holder* holders; /* Oldest first. There may be room for only the first few. */
  size_t holders_size;
  const char* cordon; /* Its reason, or NULL if the name is not cordoned. */
  size_t cordon_size;
  const tidelock_waiter* waiters; /* From tidelock_get and tidelock_waiters: the first to arrive. */
  size_t waiters_size;
} tidelock_name_info;

typedef struct tidelock_member {
  const char* name;
  uint64_t token; /* Zero while its gang waits. */
} tidelock_member;

typedef struct tidelock_gang {
  const char* name;               /* Its lease's, */
  uint64_t token;                 /* and that lease's token, or zero if the name is free. */
  uint32_t ready;                 /* How many members are granted, or kept for the gang. */
  const tidelock_member* members; /* In byte order. None if the lease has no gang. */
  size_t members_size;
} tidelock_gang;

typedef enum tidelock_change_kind {
  TIDELOCK_CHANGE_GRANTED = 0, /* `token` is a new lease. If redeemed, it replaces the ticket. */
  TIDELOCK_CHANGE_TRANSFERRED = 1, /* `token` is a new ticket, which replaces the lease. */
  TIDELOCK_CHANGE_REVOKED = 2,     /* `token` stays until it is released or expires. */
  TIDELOCK_CHANGE_RELEASED = 3,
  TIDELOCK_CHANGE_EXPIRED = 4,
  TIDELOCK_CHANGE_UPDATED = 5,  /* The lease has a new value, or was adopted and kept its token. */
  TIDELOCK_CHANGE_CORDONED = 6, /* `value` is the reason, and `token` names the cordon. */
  TIDELOCK_CHANGE_UNCORDONED = 7
} tidelock_change_kind;

/* A change to a name's holders. Renewals and waiters make none. */
typedef struct tidelock_change {
  uint64_t revision;
  tidelock_change_kind kind;
  const char* name;
  uint64_t token;
  uint64_t replaces; /* Or zero. */
  const char* value; /* Empty unless `token` is new or updated. */
  size_t value_size;
  tidelock_actor by; /* Whoever made the change, or the holder of a lease that expired. */
  bool in_gang;
} tidelock_change;

/* A small permanent value. A zero byte follows its key and its value, beyond their sizes. */
typedef struct tidelock_record {
  const char* key; /* 1 to 1,024 bytes, of any kind. */
  size_t key_size;
  const char* value; /* Up to 65,536 bytes. */
  size_t value_size;
  uint64_t revision; /* A fencing token. They rise with every commit, but not in steps of one. */
  uint64_t created;  /* The revision of its first put. */
  uint64_t version;  /* How many puts it has had since then. Zero for a deletion, in a watch. */
} tidelock_record;

/* How a call ended. It belongs to the call, and so does all that it points to. Each function names
 * the fields that it fills. The others are zero. */
typedef struct tidelock_result {
  tidelock_status status;
  const char* message; /* For a person. Never NULL. */

  size_t lease_count;
  int64_t safe_until;
  int64_t remaining_ms;
  uint32_t revoked;
  bool current;
  bool more;
  bool everything;
  const tidelock_name_info* names;
  size_t names_size;
  const char* after;
  const tidelock_change* changes;
  size_t changes_size;
  uint64_t through;
  bool changed;
  uint32_t holder_count;
  tidelock_gang gang;
  const tidelock_record* records;
  size_t records_size;
  uint64_t revision;
  uint32_t deleted;
} tidelock_result;

/* Blocks until the call has ended, for up to timeout_ms. Returns NULL if the call has not ended.
 * A signal handler that runs on this thread also cuts the wait short, unless the timeout is
 * TIDELOCK_FOREVER. Every call to the service ends within its wait and its client's timeouts. */
const tidelock_result* tidelock_wait(tidelock_call* call, int64_t timeout_ms);

/* Hands over one of the result's lease_count leases. Returns NULL if there is no such lease, or it
 * was taken already. */
tidelock_lease* tidelock_take_lease(tidelock_call* call, size_t index);

/* Hands over a transfer's ticket. Returns false if there is none, or it was taken already. */
bool tidelock_take_ticket(tidelock_call* call, tidelock_handle* ticket);

/* Frees the call, whether or not it has ended. A waiter leaves the line, and any lease or ticket
 * that was not taken is released, now or when it arrives. But an adopted lease is kept for a retry
 * of that call, and so is what a redemption or a transfer won if you had not seen its
 * result. Any other write goes ahead. */
void tidelock_call_free(tidelock_call* call);

/* ---- Event loops ---- */

/* A queue tells an event loop which calls have ended. One queue may serve several clients. Returns
 * NULL, and sets errno, if the process has no descriptor left. */
tidelock_queue* tidelock_queue_new(void);
void tidelock_queue_free(tidelock_queue* queue);

/* Readable while the queue has tags. Poll it, but never read or close it. */
int tidelock_queue_fd(const tidelock_queue* queue);

/* Puts `tag` in the queue when the call has ended, or at once if it has. The tag comes exactly
 * once, even if the call is freed first. Use this at most once for each call. Take what it won
 * within a TTL of the grant, or the renewals end: the loop may have stopped for good. */
void tidelock_notify(tidelock_call* call, tidelock_queue* queue, uint64_t tag);

/* Moves up to `most` tags into `tags`, oldest first, and returns their number. It never blocks.
 * With an edge-triggered poller, repeat it until it returns fewer than `most`. */
size_t tidelock_queue_take(tidelock_queue* queue, uint64_t* tags, size_t most);

/* ---- Clients ---- */

/* Start from TIDELOCK_OPTIONS_INIT. A zero or NULL field has its default. */
typedef struct tidelock_options {
  size_t size; /* sizeof(tidelock_options) */

  /* The cluster's tidelock.toml, or a client's own short one. With none of this, `address` and
   * `sequencers`, the client takes TIDELOCK_CONFIG from the environment, or else TIDELOCK_ADDRESS.
   */
  const char* config_file;
  /* In place of a file: the host:port of any sequencer or proxy, or several with commas between.
   * The client learns the other servers from the cluster. */
  const char* address;
  /* By default TIDELOCK_KEY, or else the client key that the configuration names. When the file is
   * replaced, the client moves to the new key and keeps its leases. */
  const char* key_file;

  /* A call is retried for this long, by default 5 s. It takes effect at most once. */
  int64_t retry_for_ms;
  /* Then the client asks the service to give the call's result, or to bar it for ever. If that has
   * no answer for this long, by default 5 s, the call ends as TIDELOCK_UNKNOWN. */
  int64_t resolve_for_ms;

  /* The zone that this client runs in, by default TIDELOCK_ZONE. It prefers that zone's frontends.
   */
  const char* zone;

  /* The rest is for a binding that reads tidelock.toml itself, and gives its proxies as `address`.
   */
  const char* sequencers; /* As `address`, but tried only after those. */
  int64_t max_wait_ms;    /* The cluster's limits.max_wait. */
  uint32_t replicas;      /* Ignored: the cluster tells its members. */
} tidelock_options;

#define TIDELOCK_OPTIONS_INIT \
  { .size = sizeof(tidelock_options) }

/* Reads the configuration and the key, and sends nothing yet. `options` may be NULL. If either file
 * is unusable, it returns NULL and writes the reason to `error`, as snprintf does. One client is
 * enough for a process. */
tidelock_client* tidelock_open(const tidelock_options* options, char* error, size_t error_size);

/* Ends all waits and renewals, and gives the calls in flight up to a second to finish. It releases
 * no lease, since the work may not have stopped. The call ends once every earlier call has. */
tidelock_call* tidelock_close(tidelock_client* client);

/* Closes the client if it is open, and blocks until that is done. Its leases stay truthful, but
 * they are in doubt and cannot be released. exit() stops any open client at once. */
void tidelock_client_free(tidelock_client* client);

/* Ends, with the warning as its `message`, when the client refuses a replaced key file and goes on
 * with its old key. Until the first use of this function, warnings go to standard error. */
tidelock_call* tidelock_next_warning(tidelock_client* client);

/* ---- Getting a lease ---- */

/* Start from TIDELOCK_TERMS_INIT. Wherever terms are asked for, NULL stands for that. */
typedef struct tidelock_terms {
  size_t size;       /* sizeof(tidelock_terms) */
  int64_t ttl_ms;    /* From 100 to the cluster's limit. */
  int64_t wait_ms;   /* How long tidelock_acquire may wait in line, or TIDELOCK_FOREVER. */
  const char* value; /* Up to 256 bytes for others to read. It may be NULL if value_size is 0. */
  size_t value_size;
  uint32_t limit;             /* The most holders, this one included: from 1 to TIDELOCK_SHARED. */
  bool auto_renew;            /* By the time that a third of the TTL has passed. */
  tidelock_condition if_held; /* After a wait, it must still be met at the grant. */
} tidelock_terms;

#define TIDELOCK_TERMS_INIT \
  { .size = sizeof(tidelock_terms), .ttl_ms = 10000, .limit = 1, .auto_renew = true }

/* These six fill lease_count. For TIDELOCK_BUSY without a wait, names[0] says who is in the way.
 *
 * A name is 1 to 255 bytes of printable ASCII without spaces. Waiters are served in the order that
 * they came. A client has one lease or one place in line for a name, whichever thread asks. A
 * second call ends as TIDELOCK_BUSY; or, if it may wait, stays out of the line until the first has
 * let go. */
tidelock_call* tidelock_acquire(tidelock_client* client, const char* name,
                                const tidelock_terms* terms);
/* Up to 16 names, all or none, without waiting. The leases are independent, and in that order. */
tidelock_call* tidelock_acquire_all(tidelock_client* client, const char* const* names, size_t count,
                                    const tidelock_terms* terms);
/* The first `wanted` that are free among up to 64 names, or none, without waiting. `wanted` is from
 * 1 to 16. tidelock_lease_name says which they are. */
tidelock_call* tidelock_acquire_some(tidelock_client* client, const char* const* names,
                                     size_t count, size_t wanted, const tidelock_terms* terms);
/* Takes over a transferred lease, with a new token and the limit that it had. */
tidelock_call* tidelock_redeem(tidelock_client* client, tidelock_handle ticket,
                               const tidelock_terms* terms);
/* Takes over a lease from an earlier process, with no rival getting in between. The saved handle
 * stops working, so save the new one. After a hand-off this is quick, and keeps the token.
 * Otherwise it waits for the old deadline, and gives a new token. Of the terms, only auto_renew and
 * if_held count. */
tidelock_call* tidelock_adopt(tidelock_client* client, tidelock_handle saved,
                              const tidelock_terms* terms);
/* Revokes the name's holders, or only *victim if that is not NULL, and is granted the name ahead of
 * every waiter once they have gone. A wait of zero is TIDELOCK_FOREVER. It ends as TIDELOCK_BUSY,
 * and revokes nobody, if the name is cordoned or others have taken the victim's place. */
tidelock_call* tidelock_preempt(tidelock_client* client, const char* name, const uint64_t* victim,
                                const tidelock_terms* terms);

/* ---- Holding a lease ---- */

/* Only the last two are final. */
typedef enum tidelock_standing {
  TIDELOCK_HELD = 0,
  TIDELOCK_IN_DOUBT = 1, /* Still safe, but revoked, in its last quarter, or no longer renewed. */
  TIDELOCK_LAPSED = 2,   /* Not safe: stop. After an outage, a renewal may yet find it alive. */
  TIDELOCK_LOST = 3,     /* The service has ended it. */
  TIDELOCK_GIVEN_UP = 4  /* Released, transferred or detached. */
} tidelock_standing;

typedef enum tidelock_trouble {
  TIDELOCK_TROUBLE_NONE = 0,
  TIDELOCK_TROUBLE_REVOKED = 1,
  TIDELOCK_TROUBLE_PREEMPTED = 2,
  TIDELOCK_TROUBLE_CUT_OFF = 3,     /* Its renewals had no answer in time. */
  TIDELOCK_TROUBLE_PAUSED = 4,      /* This process did not run for a quarter of the TTL. */
  TIDELOCK_TROUBLE_DENIED = 5,      /* The key or its right has ended. */
  TIDELOCK_TROUBLE_NOT_RENEWED = 6, /* The program did not renew it, or stopped its renewals. */
  TIDELOCK_TROUBLE_TAKEN_OVER = 7   /* Somebody adopted or released it with its handle. */
} tidelock_trouble;

/* The fencing token. Give it to whatever the lease protects, and have that refuse any token lower
 * than one it has seen. Nothing else can stop a holder that is paused just after a check. */
uint64_t tidelock_lease_token(const tidelock_lease* lease);
/* It lasts as long as the lease's object, and is empty if the lease was redeemed. */
const char* tidelock_lease_name(const tidelock_lease* lease);
int64_t tidelock_lease_ttl_ms(const tidelock_lease* lease);
/* Save it for this program's successor, to adopt. The handle is `saved`, so it cannot
 * renew, release, transfer or hand off the lease. A forked child gets a handle of zeros. */
tidelock_handle tidelock_lease_handle(const tidelock_lease* lease);

/* Until this reading of tidelock_now(), nobody else believes that they hold a conflicting lease, as
 * long as this machine's clock keeps within 1% of the service's rate. Renewals move it on. */
int64_t tidelock_lease_safe_until(const tidelock_lease* lease);
bool tidelock_lease_safe(const tidelock_lease* lease); /* Check it before each step of the work. */
tidelock_standing tidelock_lease_standing(const tidelock_lease* lease);
/* Why it is not TIDELOCK_HELD. If it is held again, or was given up, why it last fell into doubt.
 */
tidelock_trouble tidelock_lease_trouble(const tidelock_lease* lease);
/* The lease has been TIDELOCK_HELD at every moment since this reading of tidelock_now(). It is
 * INT64_MAX if the lease is not held now. A late renewal can end a doubt before the program looks,
 * so compare this with the time at which the work began. */
int64_t tidelock_lease_held_since(const tidelock_lease* lease);

/* Ends as soon as the lease is anything but TIDELOCK_HELD: the time to wind down. */
tidelock_call* tidelock_lease_await_doubt(tidelock_lease* lease);

/* Makes the lease last at least ttl_ms from now; zero is the TTL that it was granted. It fills
 * safe_until. A renewal never shortens a lease, nor revives one that has expired. */
tidelock_call* tidelock_lease_renew(tidelock_lease* lease, int64_t ttl_ms);
/* Ends the automatic renewals. The lease is in doubt from then on, and safe until it runs out. */
void tidelock_lease_stop_renewing(tidelock_lease* lease);

/* As soon as one of these four is called the lease is no longer safe, whatever the result. A
 * release that ends as TIDELOCK_UNKNOWN is sent again until it takes effect, or the client closes.
 */
tidelock_call* tidelock_lease_release(tidelock_lease* lease);
/* Gives a ticket: see tidelock_take_ticket. For one TTL the name is kept for whoever redeems it. If
 * the transfer fails, the lease still needs its release. */
tidelock_call* tidelock_lease_transfer(tidelock_lease* lease);
/* For one TTL the lease is kept for whoever adopts its handle, at once and with the same token. */
tidelock_call* tidelock_lease_hand_off(tidelock_lease* lease);
/* Leaves the lease to whoever has the handle. From then on the three functions above end as
 * TIDELOCK_INVALID. A forked child gets a handle of zeros. */
tidelock_handle tidelock_lease_detach(tidelock_lease* lease);

/* Has the kernel kill this process, with SIGKILL, shortly before safe_until. That stops work that
 * is stuck or paused. Use it if what the lease protects does not check tokens. The call has ended
 * when this returns: as TIDELOCK_GONE unless the lease is held, as TIDELOCK_INVALID in process 1,
 * and as TIDELOCK_FULL if the kernel has no timer left.
 *
 * Only a release, a transfer, a hand-off, a detach and the next function lower the fence. Call one
 * once the work has stopped. Freeing the lease or its client leaves the fence up. */
tidelock_call* tidelock_lease_fence(tidelock_lease* lease);
void tidelock_lease_lower_fence(tidelock_lease* lease);

/* Keeps the lease's safe_until in `*word`, with atomic stores from the library's thread. Put the
 * word in shared memory, and other processes on this machine can compare it with tidelock_now,
 * even while this one is paused. The word must stay valid until the lease is freed, or until you
 * call this again with another word or NULL. */
void tidelock_lease_publish(tidelock_lease* lease, int64_t* word);

/* Ends the renewals and releases nothing, so a garbage collector may call it while the work goes
 * on. Release the lease first, or else its name stays taken until the TTL is over. */
void tidelock_lease_free(tidelock_lease* lease);

/* ---- Detached leases ---- */

/* As the functions above. tidelock_renew ends as TIDELOCK_NOT_EXECUTED while this client has a
 * release or a transfer of the lease unresolved. tidelock_release also takes a ticket. */
tidelock_call* tidelock_renew(tidelock_client* client, tidelock_handle lease, int64_t ttl_ms);
tidelock_call* tidelock_release(tidelock_client* client, tidelock_handle handle);
tidelock_call* tidelock_transfer(tidelock_client* client, tidelock_handle lease);
tidelock_call* tidelock_hand_off(tidelock_client* client, tidelock_handle lease);

/* Replaces the value of a lease, detached or not, and tells the watchers. The token stays. */
tidelock_call* tidelock_set_value(tidelock_client* client, tidelock_handle lease, const char* value,
                                  size_t value_size, const tidelock_condition* if_held);

/* For operators: stops the renewals of a name's holders, or only of *token if that is not NULL.
 * They may still believe, so the name is free only at their deadlines. It fills `revoked` with
 * their number, and remaining_ms with the time until the last has expired. */
tidelock_call* tidelock_revoke(tidelock_client* client, const char* name, const uint64_t* token,
                               const tidelock_condition* if_held);
/* For operators: the name gets no new holder until the cordon is lifted. Its holders and waiters
 * stay. The reason has up to 128 bytes. Both functions fill `changed` and holder_count. */
tidelock_call* tidelock_cordon(tidelock_client* client, const char* name, const char* reason,
                               const tidelock_condition* if_held);
tidelock_call* tidelock_uncordon(tidelock_client* client, const char* name,
                                 const tidelock_condition* if_held);

/* ---- Gangs. Both functions fill `gang`. ---- */

/* Adds up to 16,384 names to an exclusive lease, detached or not, all or none. From then on they
 * are safe, renewed, transferred and released with the lease. A lease can have one gang. After
 * TIDELOCK_UNKNOWN, or if you free the call early, call again with the same names, or release the
 * lease. wait_ms may be TIDELOCK_FOREVER. */
tidelock_call* tidelock_acquire_gang(tidelock_client* client, tidelock_handle lease,
                                     const char* const* names, size_t count, int64_t wait_ms,
                                     const tidelock_condition* if_held);
/* Reads all the members of the gang of that name's lease. */
tidelock_call* tidelock_get_gang(tidelock_client* client, const char* name);

/* ---- Reads. Each, or a whole scan, reflects every call that had ended before it began. ---- */

/* Fills names[0], with as many of the holders whose tokens are above `after` as fit. To see all
 * those of a shared name, pass the last token of each answer until an answer has none. */
tidelock_call* tidelock_get(tidelock_client* client, const char* name, uint64_t after);
/* The same, but with only the waiters whose places are above `after`. */
tidelock_call* tidelock_waiters(tidelock_client* client, const char* name, uint64_t after);

/* Fills `names` with some of the names in use that start with `prefix` and sort after `after`,
 * which may be "". Pass the result's `after` for the next page, until that is NULL. */
tidelock_call* tidelock_list(tidelock_client* client, const char* prefix, const char* after);
/* The same, and several times as fast for many names, since it reads ahead. A page after the first
 * reflects every call that had ended before the first began, and may be a few seconds old. */
tidelock_call* tidelock_scan(tidelock_client* client, const char* prefix, const char* after);

/* Does that token hold the name? It fills `current` and remaining_ms. */
tidelock_call* tidelock_validate(tidelock_client* client, const char* name, uint64_t token);

/* One step of observing an election. It pauses for pause_ms, or until the client closes. Then it
 * fills names[0], whose only holder is the leader, if there is one. */
tidelock_call* tidelock_observe(tidelock_client* client, const char* name, int64_t pause_ms);

/* One step of a watch. It fills `changes` with the next ones under `prefix` after revision `after`,
 * oldest first, as soon as there are any. After wait_ms, or when the client closes, there may be
 * none. Begin with TIDELOCK_NEWEST and no wait, and go on with each result's `through`. So a watch
 * sees each saved change once, through any failover. `more` says that it is known to be behind.
 * Changes are pushed. Where they cannot be, it asks every interval_ms; zero means 100. */
tidelock_call* tidelock_watch(tidelock_client* client, const char* prefix, uint64_t after,
                              int64_t wait_ms, int64_t interval_ms);

/* ---- Mirrors ---- */

/* A local copy of who holds the names under a prefix, which keeps itself up to date, and retries
 * after any failure. It has every holder, but neither remaining_ms nor waiter_count. It is always
 * exact for its revision, and may be behind: never take it as proof that a lease is held. */
typedef struct tidelock_mirror tidelock_mirror;

/* The call ends once the copy is loaded. Then take the mirror, which is NULL the second time. */
tidelock_call* tidelock_start_mirror(tidelock_client* client, const char* prefix);
tidelock_mirror* tidelock_take_mirror(tidelock_call* call);
void tidelock_mirror_free(tidelock_mirror* mirror);

uint64_t tidelock_mirror_revision(const tidelock_mirror* mirror);

/* These two send nothing, and have ended when they return. The first fills names[0]. The second
 * fills `names` with the held names that start with `prefix`, as of revision `through`. */
tidelock_call* tidelock_mirror_get(const tidelock_mirror* mirror, const char* name);
tidelock_call* tidelock_mirror_snapshot(const tidelock_mirror* mirror, const char* prefix);

/* Waits up to wait_ms for a change after revision `after`. It fills `through`, and the `name` of
 * `names` with those that have changed. If `everything` is true instead, any may have. */
tidelock_call* tidelock_mirror_next(tidelock_mirror* mirror, uint64_t after, int64_t wait_ms);

/* Ends once the mirror reflects every call that had ended before it began. It fills `through`. */
tidelock_call* tidelock_mirror_sync(tidelock_mirror* mirror);

/* ---- Records ---- */

/* Records outlive any lease. They are in a space, which an operator makes with `tidelock
 * add-space`. A pointer to bytes or to an array may be NULL if its size is 0. */

typedef enum tidelock_keys_kind {
  TIDELOCK_KEYS_ONE = 0,    /* Only `key`. */
  TIDELOCK_KEYS_PREFIX = 1, /* All that start with `key`. */
  TIDELOCK_KEYS_RANGE = 2   /* From `key` up to `end`, which is left out. An empty `end` is none. */
} tidelock_keys_kind;

/* Keys sort as unsigned bytes. */
typedef struct tidelock_keys {
  tidelock_keys_kind kind;
  const char* key;
  size_t key_size;
  const char* end;
  size_t end_size;
} tidelock_keys;

/* It holds if `keys` has `count` records, and none has changed after `revision`. */
typedef struct tidelock_guard {
  tidelock_keys keys;
  uint32_t count;
  uint64_t revision;
} tidelock_guard;

typedef struct tidelock_put {
  const char* key;
  size_t key_size;
  const char* value;
  size_t value_size;
} tidelock_put;

/* Up to 68 KiB, which may guard 1,024 records and change 1,024. A key that is put may be in no
 * other change. */
typedef struct tidelock_commit {
  const tidelock_guard* guards;
  size_t guards_size;
  const tidelock_put* puts;
  size_t puts_size;
  const tidelock_keys* deletes;
  size_t deletes_size;
  tidelock_condition if_held;
} tidelock_commit;

/* The three writes fill `deleted`, and `revision`: their own, or the space's if they changed
 * nothing. Unless if_revision is NULL, the first two end as TIDELOCK_CONFLICT if the record has
 * changed since *if_revision; or, with zero, if it exists. */
tidelock_call* tidelock_put_record(tidelock_client* client, const char* space, const char* key,
                                   size_t key_size, const char* value, size_t value_size,
                                   const uint64_t* if_revision, const tidelock_condition* if_held);
tidelock_call* tidelock_delete_record(tidelock_client* client, const char* space, const char* key,
                                      size_t key_size, const uint64_t* if_revision,
                                      const tidelock_condition* if_held);
/* If every guard holds, it makes all the changes at one revision. Otherwise it makes none. */
tidelock_call* tidelock_commit_records(tidelock_client* client, const char* space,
                                       const tidelock_commit* commit);

/* Fills `records` with the one record, or with none. */
tidelock_call* tidelock_get_record(tidelock_client* client, const char* space, const char* key,
                                   size_t key_size);
/* Fills `records` in the order of their keys, all as of `revision`: that is `at`, or the newest if
 * `at` is TIDELOCK_NEWEST or zero. `more` says that `limit` has left some out; zero is no limit. */
tidelock_call* tidelock_list_records(tidelock_client* client, const char* space, tidelock_keys keys,
                                     uint32_t limit, uint64_t at);
/* One step of a watch. It fills `records` with the next changes after revision `after`, oldest
 * first, and those of one commit together. After wait_ms, or when the client closes, there may be
 * none. Begin with a list's `revision`, or with TIDELOCK_NEWEST, and go on with each result's
 * `revision`. It asks every interval_ms; zero means 100. */
tidelock_call* tidelock_watch_records(tidelock_client* client, const char* space,
                                      tidelock_keys keys, uint64_t after, int64_t wait_ms,
                                      int64_t interval_ms);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(readability-identifier-naming) */

#endif
