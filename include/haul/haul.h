/* The C interface. Each type wraps the C++ class of the same name, whose header has the details. */
#ifndef HAUL_HAUL_H
#define HAUL_HAUL_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* NOLINTBEGIN(readability-identifier-naming) */

/* Each value is also the exit code that the haul program uses for it. */
typedef enum {
  HAUL_OK = 0,
  HAUL_ERROR_PERMANENT = 1,
  HAUL_ERROR_USAGE = 2, /* Also for a null pointer where none is allowed. */
  HAUL_ERROR_NOT_FOUND = 3,
  HAUL_ERROR_TEMPORARY = 75
} haul_result;

/* Describes the calling thread's last failure. Valid until its next failure. */
const char* haul_get_error_message(void);

/* In options and policies, zero or NULL selects the default, and lists are comma-separated. The
 * library copies every string. A function that creates an object sets it to NULL on failure. The
 * functions that destroy one accept NULL; no other call on it may still be running. */

typedef struct {
  const char* servers; /* Each is "HOST:PORT". */
  const char* credentials_directory;
  const char* network; /* "packet" or "udp". */
  const char* interfaces;
} haul_upload_options;

enum { HAUL_LINKS_ANY, HAUL_LINKS_PREFER_UNMETERED, HAUL_LINKS_UNMETERED_ONLY };

typedef struct {
  int priority; /* From 0 to 9. */
  int links;    /* One of HAUL_LINKS_*. */
  const char* metered_interfaces;
} haul_upload_policy;

typedef struct {
  uint64_t size;
  uint64_t committed_offset; /* The bytes before it are durably saved. */
  char sha256[65];           /* Hexadecimal, or empty. */
} haul_upload_status;

typedef struct haul_upload_client haul_upload_client;

haul_result haul_upload_client_create(const haul_upload_options* options,
                                      haul_upload_client** client);
/* Returns HAUL_OK once the file is saved. `name`, `policy` and `status` may be NULL. */
haul_result haul_upload_client_upload_file(haul_upload_client* client, const char* path,
                                           const char* name, const haul_upload_policy* policy,
                                           haul_upload_status* status);
/* Fails the running upload, or else the next one. Thread-safe. */
haul_result haul_upload_client_cancel(haul_upload_client* client);
void haul_upload_client_destroy(haul_upload_client* client);

typedef struct haul_upload_writer haul_upload_writer;

/* `policy` may be NULL. */
haul_result haul_upload_writer_create(const haul_upload_options* options, const char* name,
                                      const haul_upload_policy* policy,
                                      haul_upload_writer** writer);
haul_result haul_upload_writer_write(haul_upload_writer* writer, const void* data, size_t size);
/* Returns HAUL_OK once the file is saved. `status` may be NULL. */
haul_result haul_upload_writer_finish(haul_upload_writer* writer, haul_upload_status* status);
/* Both are thread-safe. */
haul_result haul_upload_writer_get_committed_offset(const haul_upload_writer* writer,
                                                    uint64_t* offset);
haul_result haul_upload_writer_cancel(haul_upload_writer* writer);
void haul_upload_writer_destroy(haul_upload_writer* writer);

typedef struct {
  const char* name;
  const char* const* labels; /* Each is "KEY=VALUE", and NULL ends the array. */
  const int* priority;       /* NULL selects that of the agent's rule. */
  bool should_wait;
  uint32_t timeout_ms; /* 0 for none. */
} haul_submit_options;

/* The methods of AgentClient. `options` may be NULL, and a `timeout_ms` of 0 means none. */
haul_result haul_agent_submit_file(const char* state_directory, const char* path,
                                   const haul_submit_options* options);
haul_result haul_agent_drain_spool(const char* state_directory, uint32_t timeout_ms);

typedef struct {
  const char* credentials_directory;
  const char* network;
  const char* interfaces;
  uint32_t progress_timeout_ms;
  bool is_plaintext;
} haul_stream_options;

typedef struct haul_stream haul_stream;

haul_result haul_stream_connect(const char* server, const haul_stream_options* options,
                                haul_stream** stream);
/* Waits for at least one byte. `*size` is 0 once the peer has ended its direction. */
haul_result haul_stream_read(haul_stream* stream, void* buffer, size_t capacity, size_t* size);
haul_result haul_stream_write(haul_stream* stream, const void* data, size_t size);
haul_result haul_stream_close_write(haul_stream* stream);
/* Returns HAUL_OK once the peer has received every byte. */
haul_result haul_stream_close(haul_stream* stream);
haul_result haul_stream_abort(haul_stream* stream);
void haul_stream_destroy(haul_stream* stream);

typedef struct haul_listener haul_listener;

haul_result haul_listener_create(const char* address, const haul_stream_options* options,
                                 haul_listener** listener);
/* `*address` is valid while the listener exists. */
haul_result haul_listener_get_address(const haul_listener* listener, const char** address);
haul_result haul_listener_accept(haul_listener* listener, haul_stream** stream);
/* Thread-safe. Makes waiting and later calls of haul_listener_accept fail. */
haul_result haul_listener_abort(haul_listener* listener);
void haul_listener_destroy(haul_listener* listener);

/* NOLINTEND(readability-identifier-naming) */

#ifdef __cplusplus
}
#endif

#endif
