// Implements haul/haul.h on the C++ classes.
#include <absl/strings/str_split.h>

#include "haul/agent_client.h"
#include "haul/haul.h"
#include "haul/stream.h"
#include "haul/upload_writer.h"
#include "truck/library/exception_bridge.h"
#include "upload/protocol/labels.h"

// NOLINTBEGIN(readability-identifier-naming)
struct haul_upload_client : haul::UploadClient {
  using UploadClient::UploadClient;
};
struct haul_upload_writer : haul::UploadWriter {
  using UploadWriter::UploadWriter;
};
struct haul_stream : haul::Stream {};
struct haul_listener : haul::Listener {
  using Listener::Listener;
};
// NOLINTEND(readability-identifier-naming)

namespace {

thread_local std::string last_error_message;

template <typename Function>
haul_result convert_exceptions(Function function) {
  try {
    function();
    return HAUL_OK;
  } catch (const haul::Exception& exception) {
    last_error_message = exception.what();
    return static_cast<haul_result>(exception.get_kind());
  } catch (const std::exception& exception) {
    last_error_message = exception.what();
    return HAUL_ERROR_PERMANENT;
  }
}

template <typename Value>
Value* require_pointer(Value* pointer, const std::string& parameter_name) {
  if (pointer == nullptr) {
    throw haul::Exception(haul::Exception::Kind::kUsage, parameter_name + " is NULL");
  }
  return pointer;
}

template <typename Object, typename Factory>
haul_result create_object(Object** object, Factory factory) {
  return convert_exceptions([&] {
    *require_pointer(object, "the output parameter") = nullptr;
    *object = factory();
  });
}

std::string copy_text(const char* text) { return text == nullptr ? "" : text; }

std::vector<std::string> split_list(const char* text) {
  return absl::StrSplit(copy_text(text), absl::ByAnyChar(", "), absl::SkipEmpty());
}

std::span<const std::byte> view_data(const void* data, std::size_t size) {
  return {static_cast<const std::byte*>(size == 0 ? data : require_pointer(data, "data")), size};
}

// Converts the fields that uploads and streams have in common.
template <typename Result, typename Options>
Result convert_common_options(const Options* options) {
  Result result;
  result.credentials_directory =
      copy_text(require_pointer(options, "options")->credentials_directory);
  if (options->network != nullptr) result.network = options->network;
  result.interfaces = split_list(options->interfaces);
  return result;
}

haul::UploadOptions convert_options(const haul_upload_options* options) {
  auto result = convert_common_options<haul::UploadOptions>(options);
  result.servers = split_list(options->servers);
  return result;
}

haul::StreamOptions convert_options(const haul_stream_options* options) {
  auto result = convert_common_options<haul::StreamOptions>(options);
  result.is_plaintext = options->is_plaintext;
  if (options->progress_timeout_ms != 0) {
    result.progress_timeout = std::chrono::milliseconds(options->progress_timeout_ms);
  }
  return result;
}

haul::UploadPolicy convert_policy(const haul_upload_policy* policy) {
  if (policy == nullptr) return {};
  return {policy->priority, static_cast<haul::UploadPolicy::Links>(policy->links),
          split_list(policy->metered_interfaces)};
}

std::optional<std::chrono::milliseconds> convert_timeout(std::uint32_t timeout_ms) {
  return timeout_ms == 0 ? std::nullopt : std::optional(std::chrono::milliseconds(timeout_ms));
}

haul::SubmitOptions convert_options(const haul_submit_options* options) {
  if (options == nullptr) return {};
  haul::SubmitOptions result{.name = copy_text(options->name),
                             .should_wait = options->should_wait,
                             .timeout = convert_timeout(options->timeout_ms)};
  if (options->priority != nullptr) result.priority = *options->priority;
  std::vector<std::string> texts;
  for (const char* const* text = options->labels; text != nullptr && *text != nullptr; ++text)
    texts.emplace_back(*text);
  for (const auto& [key, value] :
       haul::library::get_value_or_throw(haul::upload::parse_labels(texts)))
    result.labels[key] = value;
  return result;
}

void copy_status(const haul::UploadStatus& source, haul_upload_status* status) {
  if (status == nullptr) return;
  *status = {source.size, source.committed_offset};
  source.sha256.copy(status->sha256, sizeof(status->sha256) - 1);
}

}  // namespace

const char* haul_get_error_message() { return last_error_message.c_str(); }

haul_result haul_agent_submit_file(const char* state_directory, const char* path,
                                   const haul_submit_options* options) {
  return convert_exceptions([&] {
    haul::AgentClient(require_pointer(state_directory, "state_directory"))
        .submit_file(require_pointer(path, "path"), convert_options(options));
  });
}

haul_result haul_agent_drain_spool(const char* state_directory, uint32_t timeout_ms) {
  return convert_exceptions([&] {
    haul::AgentClient(require_pointer(state_directory, "state_directory"))
        .drain_spool(convert_timeout(timeout_ms));
  });
}

haul_result haul_upload_client_create(const haul_upload_options* options,
                                      haul_upload_client** client) {
  return create_object(client, [&] { return new haul_upload_client(convert_options(options)); });
}

haul_result haul_upload_client_upload_file(haul_upload_client* client, const char* path,
                                           const char* name, const haul_upload_policy* policy,
                                           haul_upload_status* status) {
  return convert_exceptions([&] {
    copy_status({}, status);
    require_pointer(client, "client")->set_policy(convert_policy(policy));
    client->upload_file({require_pointer(path, "path"), copy_text(name)},
                        [&](std::size_t, const auto& update) { copy_status(update, status); });
  });
}

haul_result haul_upload_client_cancel(haul_upload_client* client) {
  return convert_exceptions([&] { require_pointer(client, "client")->cancel(); });
}

void haul_upload_client_destroy(haul_upload_client* client) { delete client; }

haul_result haul_upload_writer_create(const haul_upload_options* options, const char* name,
                                      const haul_upload_policy* policy,
                                      haul_upload_writer** writer) {
  return create_object(writer, [&] {
    return new haul_upload_writer(convert_options(options), require_pointer(name, "name"),
                                  convert_policy(policy));
  });
}

haul_result haul_upload_writer_write(haul_upload_writer* writer, const void* data, size_t size) {
  return convert_exceptions(
      [&] { require_pointer(writer, "writer")->write(view_data(data, size)); });
}

haul_result haul_upload_writer_finish(haul_upload_writer* writer, haul_upload_status* status) {
  return convert_exceptions([&] {
    copy_status({}, status);
    copy_status(require_pointer(writer, "writer")->finish(), status);
  });
}

haul_result haul_upload_writer_get_committed_offset(const haul_upload_writer* writer,
                                                    uint64_t* offset) {
  return convert_exceptions([&] {
    *require_pointer(offset, "offset") = require_pointer(writer, "writer")->get_committed_offset();
  });
}

haul_result haul_upload_writer_cancel(haul_upload_writer* writer) {
  return convert_exceptions([&] { require_pointer(writer, "writer")->cancel(); });
}

void haul_upload_writer_destroy(haul_upload_writer* writer) { delete writer; }

haul_result haul_stream_connect(const char* server, const haul_stream_options* options,
                                haul_stream** stream) {
  return create_object(stream, [&] {
    return new haul_stream{
        haul::Stream::connect(require_pointer(server, "server"), convert_options(options))};
  });
}

haul_result haul_stream_read(haul_stream* stream, void* buffer, size_t capacity, size_t* size) {
  return convert_exceptions([&] {
    *require_pointer(size, "size") = 0;
    *size = require_pointer(stream, "stream")
                ->read({static_cast<std::byte*>(require_pointer(buffer, "buffer")), capacity});
  });
}

haul_result haul_stream_write(haul_stream* stream, const void* data, size_t size) {
  return convert_exceptions(
      [&] { require_pointer(stream, "stream")->write(view_data(data, size)); });
}

haul_result haul_stream_close_write(haul_stream* stream) {
  return convert_exceptions([&] { require_pointer(stream, "stream")->close_write(); });
}

haul_result haul_stream_close(haul_stream* stream) {
  return convert_exceptions([&] { require_pointer(stream, "stream")->close(); });
}

haul_result haul_stream_abort(haul_stream* stream) {
  return convert_exceptions([&] { require_pointer(stream, "stream")->abort(); });
}

void haul_stream_destroy(haul_stream* stream) { delete stream; }

haul_result haul_listener_create(const char* address, const haul_stream_options* options,
                                 haul_listener** listener) {
  return create_object(listener, [&] {
    return new haul_listener(require_pointer(address, "address"), convert_options(options));
  });
}

haul_result haul_listener_get_address(const haul_listener* listener, const char** address) {
  return convert_exceptions([&] {
    *require_pointer(address, "address") =
        require_pointer(listener, "listener")->get_address().c_str();
  });
}

haul_result haul_listener_accept(haul_listener* listener, haul_stream** stream) {
  return create_object(
      stream, [&] { return new haul_stream{require_pointer(listener, "listener")->accept()}; });
}

haul_result haul_listener_abort(haul_listener* listener) {
  return convert_exceptions([&] { require_pointer(listener, "listener")->abort(); });
}

void haul_listener_destroy(haul_listener* listener) { delete listener; }
