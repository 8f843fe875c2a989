// Writes the JSON object of one response, without building a tree. Private to this layer.
#pragma once

#include <absl/time/time.h>
#include <rapidjson/writer.h>

#include "server/api/http_message.h"
#include "upload/protocol/labels.h"

namespace haul::admin {

// Each method adds a member to the innermost object. Invalid UTF-8 becomes U+FFFD.
class JsonWriter {
 public:
  JsonWriter() { writer_.StartObject(); }

  void add_text(std::string_view key, std::string_view text);
  void add_text_or_null(std::string_view key, std::string_view text);
  void add_number(std::string_view key, std::optional<std::uint64_t> number);
  void add_flag(std::string_view key, std::optional<bool> flag);
  // The epoch stands for an unknown time, which is null.
  void add_time(std::string_view key, absl::Time time);
  void add_unix_time(std::string_view key, std::int64_t seconds) {
    add_time(key, absl::FromUnixSeconds(seconds));
  }
  // Also adds KEY_hex if `name` is not valid UTF-8.
  void add_name(const std::string& name, std::string_view key = "name");
  void add_texts(std::string_view key, const std::vector<std::string>& texts);
  void add_labels(std::string_view key, const upload::Labels& labels) {
    add_object(key, [&] {
      for (const upload::Label& label : labels) add_text(label.key, label.value);
    });
  }

  template <typename Function>
  void add_object(std::string_view key, Function add_members) {
    write_string(key);
    writer_.StartObject();
    add_members();
    writer_.EndObject();
  }

  // An array with one object for each of `elements`.
  template <typename Element, typename Function>
  void add_objects(std::string_view key, const std::vector<Element>& elements,
                   Function add_members) {
    write_string(key);
    writer_.StartArray();
    for (const Element& element : elements) {
      writer_.StartObject();
      add_members(*this, element);
      writer_.EndObject();
    }
    writer_.EndArray();
  }

  void add_error(const Error& error);
  // The array "results", whose objects have either the members of a value or those of an error.
  template <typename Value, typename Function>
  void add_results(const std::vector<Expected<Value>>& results, Function add_members) {
    add_objects("results", results, [&](JsonWriter& json, const Expected<Value>& result) {
      result ? add_members(json, *result)
             : add_failed_element(&result - results.data(), result.error());
    });
  }

  server::HttpResponse finish_response(unsigned status = 200);

 private:
  void write_string(std::string_view text);
  void add_failed_element(std::size_t index, const Error& error);

  std::map<std::size_t, unsigned> failed_elements_;
  rapidjson::StringBuffer buffer_;
  rapidjson::Writer<rapidjson::StringBuffer> writer_{buffer_};
};

}  // namespace haul::admin
