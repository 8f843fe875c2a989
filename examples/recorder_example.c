/* Uploads a clip at the highest priority to `haul serve --network udp`, and then sends its SHA-256
 * over a stream to `haul pipe --network udp --listen`.
 *
 *   cc recorder_example.c $(pkg-config --cflags --libs haul)
 */
#include <haul/haul.h>
#include <stdio.h>
#include <string.h>

static haul_result upload_clip(const char* servers, const char* credentials_directory,
                               const char* path, haul_upload_status* status) {
  const haul_upload_options options = {
      .servers = servers, .credentials_directory = credentials_directory, .network = "udp"};
  const haul_upload_policy policy = {.priority = 9, .links = HAUL_LINKS_ANY};
  haul_upload_client* client = NULL;
  haul_result result = haul_upload_client_create(&options, &client);
  if (result == HAUL_OK) result = haul_upload_client_upload_file(client, path, NULL, &policy, status);
  haul_upload_client_destroy(client);
  return result;
}

static haul_result send_text(const char* listener, const char* credentials_directory,
                             const char* text) {
  const haul_stream_options options = {.credentials_directory = credentials_directory,
                                       .network = "udp"};
  haul_stream* stream = NULL;
  haul_result result = haul_stream_connect(listener, &options, &stream);
  if (result == HAUL_OK) result = haul_stream_write(stream, text, strlen(text));
  if (result == HAUL_OK) result = haul_stream_close(stream);
  haul_stream_destroy(stream);
  return result;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 5) {
    fputs("usage: recorder_example SERVER:PORT LISTENER:PORT CREDENTIALS_DIR FILE\n", stderr);
    return HAUL_ERROR_USAGE;
  }
  haul_upload_status status;
  haul_result result = upload_clip(arguments[1], arguments[3], arguments[4], &status);
  if (result == HAUL_OK) result = send_text(arguments[2], arguments[3], status.sha256);
  if (result != HAUL_OK) fprintf(stderr, "%s\n", haul_get_error_message());
  return (int)result;
}
