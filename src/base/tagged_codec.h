// The tagged encoding of messages and stored records: the Protocol Buffers wire format.
//
// A field's number is its position in HAUL_FIELDS, from 1. Fields are therefore only appended, and
// a deleted one leaves a ReservedField. A reader skips the fields that it does not know, and sets
// those that are absent to zero or empty, whatever their default member initializer.
//
//   bool, unsigned integer, enumeration   varint
//   signed integer                        zigzag varint
//   string, bytes, array, address         length-delimited
//   struct                                embedded message
//   std::vector                           repeated field
//   std::optional                         field with explicit presence
//   std::variant                          embedded message whose field N is alternative N - 1
#pragma once

#include <protozero/basic_pbf_writer.hpp>
#include <protozero/buffer_tmpl.hpp>
#include <protozero/pbf_reader.hpp>
#include <utility>

#include "base/codec.h"

// Lets protozero append to a Buffer.
template <>
struct protozero::buffer_customization<haul::Buffer> {
  static std::size_t size(const haul::Buffer* buffer) { return buffer->size(); }
  static void append(haul::Buffer* buffer, const char* data, std::size_t count) {
    const auto* bytes = reinterpret_cast<const std::uint8_t*>(data);
    buffer->insert(buffer->end(), bytes, bytes + count);
  }
  static void append_zeros(haul::Buffer* buffer, std::size_t count) {
    buffer->resize(buffer->size() + count);
  }
  static void resize(haul::Buffer* buffer, std::size_t size) { buffer->resize(size); }
  // An exact reservation would defeat the vector's geometric growth.
  static void reserve_additional(haul::Buffer* /*buffer*/, std::size_t /*size*/) {}
  static void erase_range(haul::Buffer* buffer, std::size_t from, std::size_t to) {
    // Protozero erases the unused bytes of an embedded message's length. A long message keeps them
    // as a padded varint, so that it is not moved once for each level of nesting.
    constexpr std::size_t kMaxMovedSize = 4096;
    if (buffer->size() - to > kMaxMovedSize) {
      for (std::size_t index = from; index < to; ++index) (*buffer)[index - 1] |= 0x80U;
      return;
    }
    buffer->erase(buffer->begin() + from, buffer->begin() + to);
  }
  static char* at_pos(haul::Buffer* buffer, std::size_t index) {
    return reinterpret_cast<char*>(buffer->data() + index);
  }
  static void push_back(haul::Buffer* buffer, char byte) { buffer->push_back(byte); }
};

namespace haul {

// Keeps the number of a deleted field or alternative unused.
struct ReservedField {
  HAUL_FIELDS()
  auto operator<=>(const ReservedField&) const = default;
};

// As a variant's last alternative, it stands for every alternative that the reader does not know.
// Without it, such an alternative is an error. New alternatives go before it.
struct UnknownAlternative {
  HAUL_FIELDS()
  auto operator<=>(const UnknownAlternative&) const = default;
};

namespace tagged {

using Writer = protozero::basic_pbf_writer<Buffer>;
using Reader = protozero::pbf_reader;
using FieldNumber = protozero::pbf_tag_type;

template <typename Value, template <typename...> typename Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;
template <typename Value>
inline constexpr bool kIsByteArray = false;
template <std::size_t Size>
inline constexpr bool kIsByteArray<std::array<std::uint8_t, Size>> = true;

// Stored as its encoding by base/codec.h.
template <typename Value>
inline constexpr bool kHasFixedSize = std::same_as<Value, SocketAddress>;
template <std::unsigned_integral Integer, std::size_t Size>
inline constexpr bool kHasFixedSize<std::array<Integer, Size>> = true;

template <typename Value>
concept Scalar = std::integral<Value> || std::is_enum_v<Value>;
template <typename Value>
concept ByteString = std::same_as<Value, std::string> || std::same_as<Value, Buffer>;
template <typename Value>
concept Repeated = kIsInstance<Value, std::vector> && !ByteString<Value>;
template <typename Value>
concept Message = HasFields<Value> || kIsInstance<Value, std::variant>;

template <Message Value>
void write_message(Buffer& output, const Value& value);

// Such a struct is omitted while it equals Value{}, whose fields must all be zero or empty.
template <typename Value>
concept OmittedWhenEmpty = Value::kIsOmittedWhenEmpty;

// Writes `value` even if it is zero or empty.
template <typename Value>
void write_value(Buffer& output, FieldNumber number, const Value& value) {
  if constexpr (std::signed_integral<Value>) {
    Writer(output).add_sint64(number, value);
  } else if constexpr (Scalar<Value>) {
    Writer(output).add_uint64(number, static_cast<std::uint64_t>(value));
  } else if constexpr (Message<Value>) {
    const std::size_t start_size = output.size();
    Writer writer(output);
    Writer nested_writer(writer, number);
    write_message(output, value);
    nested_writer.commit();  // Omits an empty message.
    if (output.size() == start_size) writer.add_message(number, "", 0);
  } else if constexpr (std::same_as<Value, SharedBytes>) {
    write_value(output, number, value.view);
  } else if constexpr (kHasFixedSize<Value> && !kIsByteArray<Value>) {
    write_value(output, number, encode(value));
  } else {
    static_assert(sizeof(*value.data()) == 1);
    Writer(output).add_bytes(number, reinterpret_cast<const char*>(value.data()), value.size());
  }
}

template <typename Value>
void write_field(Buffer& output, FieldNumber number, const Value& value) {
  if constexpr (kIsInstance<Value, std::optional>) {
    if (value) write_value(output, number, *value);
  } else if constexpr (Repeated<Value>) {
    for (const auto& element : value) write_value(output, number, element);
  } else if constexpr (Scalar<Value> || ByteString<Value> || kIsByteArray<Value> ||
                       OmittedWhenEmpty<Value>) {
    if (value != Value{}) write_value(output, number, value);
  } else if constexpr (!std::same_as<Value, ReservedField>) {
    write_value(output, number, value);
  }
}

template <Message Value>
void write_message(Buffer& output, const Value& value) {
  if constexpr (HasFields<Value>) {
    [[maybe_unused]] FieldNumber number = 0;
    std::apply([&](const auto&... fields) { (write_field(output, ++number, fields), ...); },
               value.tie_fields());
  } else {
    std::visit([&](const auto& body) { write_value(output, value.index() + 1, body); }, value);
  }
}

template <typename Value>
void clear_value(Value& value) {
  if constexpr (HasFields<Value>) {
    std::apply([](auto&... fields) { (clear_value(fields), ...); }, value.tie_fields());
  } else {
    value = Value{};
  }
}

// Each function returns false on an invalid value; protozero throws on invalid framing.
class MessageReader {
 public:
  // With an `owner`, SharedBytes fields refer to the input without a copy.
  explicit MessageReader(const std::shared_ptr<const void>& owner) : owner_(owner) {}

  template <HasFields Value>
  bool read_message(Reader reader, Value& value) const {
    clear_value(value);
    const auto read_next_field = [&](auto&... fields) {
      [[maybe_unused]] FieldNumber number = 0;
      bool is_valid = true;
      const bool is_known =
          ((++number == reader.tag() && (is_valid = this->read_field(reader, fields), true)) ||
           ...);
      if (!is_known) reader.skip();
      return is_valid;
    };
    while (reader.next()) {
      if (!std::apply(read_next_field, value.tie_fields())) return false;
    }
    return true;
  }

  template <typename... Alternatives>
  bool read_message(Reader reader, std::variant<Alternatives...>& value) const {
    return reader.next() && read_alternative<0>(reader, value) && !reader.next();
  }

 private:
  template <std::size_t Index, typename Variant>
  bool read_alternative(Reader& reader, Variant& value) const {
    if constexpr (Index == std::variant_size_v<Variant>) {
      return false;
    } else {
      if (reader.tag() == Index + 1 ||
          std::same_as<std::variant_alternative_t<Index, Variant>, UnknownAlternative>) {
        return read_field(reader, value.template emplace<Index>());
      }
      return read_alternative<Index + 1>(reader, value);
    }
  }

  template <typename Value>
  bool read_field(Reader& reader, Value& value) const {
    if constexpr (std::same_as<Value, ReservedField>) {
      reader.skip();
      return true;
    } else if constexpr (kIsInstance<Value, std::optional>) {
      return read_field(reader, value.emplace());
    } else if constexpr (Repeated<Value>) {
      return read_field(reader, value.emplace_back());
    } else if constexpr (Scalar<Value>) {
      return reader.wire_type() == protozero::pbf_wire_type::varint && read_scalar(reader, value);
    } else {
      return reader.wire_type() == protozero::pbf_wire_type::length_delimited &&
             read_delimited(reader.get_view(), value);
    }
  }

  // Fails if the number does not fit `value`.
  template <Scalar Value>
  static bool read_scalar(Reader& reader, Value& value) {
    const auto assign_number = [&](auto number) {
      value = static_cast<Value>(number);
      return static_cast<decltype(number)>(value) == number;
    };
    return std::signed_integral<Value> ? assign_number(reader.get_sint64())
                                       : assign_number(reader.get_uint64());
  }

  template <typename Value>
  bool read_delimited(protozero::data_view view, Value& value) const {
    const Bytes bytes(reinterpret_cast<const std::uint8_t*>(view.data()), view.size());
    if constexpr (Message<Value>) {
      return read_message(Reader(view), value);
    } else if constexpr (kHasFixedSize<Value>) {
      Decoder decoder(bytes);
      return decoder.read(value) && decoder.get_remaining().empty();
    } else if constexpr (std::same_as<Value, SharedBytes>) {
      value = owner_ ? SharedBytes{owner_, bytes} : SharedBytes::take({bytes.begin(), bytes.end()});
    } else {
      value = Value(bytes.begin(), bytes.end());
    }
    return true;
  }

  const std::shared_ptr<const void>& owner_;
};

}  // namespace tagged

template <tagged::Message Value>
void append_tagged(Buffer& output, const Value& value) {
  tagged::write_message(output, value);
}

template <tagged::Message Value>
Buffer encode_tagged(const Value& value) {
  Buffer output;
  append_tagged(output, value);
  return output;
}

// Reads untrusted input. An element of a repeated field takes at least two input bytes, so the
// caller's limit on the input's size bounds the memory. The caller validates enumeration values.
template <tagged::Message Value>
std::optional<Value> decode_tagged(const SharedBytes& input) {
  std::optional<Value> value(std::in_place);
  const tagged::Reader reader(reinterpret_cast<const char*>(input.view.data()), input.size());
  try {
    if (!tagged::MessageReader(input.owner).read_message(reader, *value)) value.reset();
  } catch (const protozero::exception&) {
    value.reset();
  }
  return value;
}

template <tagged::Message Value>
std::optional<Value> decode_tagged(Bytes input) {
  return decode_tagged<Value>(SharedBytes{nullptr, input});
}

}  // namespace haul
