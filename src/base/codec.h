// The binary encoding of upload messages, replication messages and stored records.
//
// Integers and enumerations are big-endian and fixed-width, a bool is one byte, strings and vectors
// have a 32-bit count, an optional has a presence byte, and a variant has a one-byte index (so
// alternatives are only ever appended). A struct takes part by listing its fields:
//
//   struct Commit { std::uint64_t offset; std::string name; HAUL_FIELDS(offset, name) };
#pragma once

#include <array>
#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <variant>

#include "base/address.h"
#include "base/bytes.h"

// Templates, so that only a file that encodes a struct instantiates its tuple types.
#define HAUL_FIELDS(...)                     \
  template <typename Tie = ::haul::FieldTie> \
  auto tie_fields() {                        \
    return Tie::tie(__VA_ARGS__);            \
  }                                          \
  template <typename Tie = ::haul::FieldTie> \
  auto tie_fields() const {                  \
    return Tie::tie(__VA_ARGS__);            \
  }

namespace haul {

struct FieldTie {
  static auto tie(auto&... fields) { return std::tie(fields...); }
};

template <typename Value>
concept HasFields = requires(Value value) { value.tie_fields(); };

// Appends to a buffer.
class Encoder {
 public:
  explicit Encoder(Buffer& output) : output_(output) {}

  void write_raw(Bytes bytes) { output_.insert(output_.end(), bytes.begin(), bytes.end()); }
  void write(bool value) { output_.push_back(value ? 1 : 0); }
  template <std::integral Integer>
  void write(Integer value) {
    output_.resize(output_.size() + sizeof(value));
    store_big_endian(&output_[output_.size() - sizeof(value)],
                     static_cast<std::make_unsigned_t<Integer>>(value));
  }
  template <typename Enumeration>
    requires std::is_enum_v<Enumeration>
  void write(Enumeration value) {
    write(static_cast<std::underlying_type_t<Enumeration>>(value));
  }
  void write(Bytes bytes) {
    write(static_cast<std::uint32_t>(bytes.size()));
    write_raw(bytes);
  }
  void write(const std::string& text) { write(to_bytes(text)); }
  void write(const Buffer& bytes) { write(Bytes(bytes)); }
  void write(const SharedBytes& bytes) { write(bytes.view); }
  void write(const SocketAddress& address) {
    write(address.ip.get_v6_bytes());
    write(address.port);
  }
  template <typename Element, std::size_t Size>
  void write(const std::array<Element, Size>& elements) {
    for (const Element& element : elements) write(element);
  }
  template <typename Element>
  void write(const std::vector<Element>& elements) {
    write(static_cast<std::uint32_t>(elements.size()));
    for (const Element& element : elements) write(element);
  }
  template <typename Value>
  void write(const std::optional<Value>& value) {
    write(value.has_value());
    if (value) write(*value);
  }
  template <typename... Alternatives>
  void write(const std::variant<Alternatives...>& value) {
    write(static_cast<std::uint8_t>(value.index()));
    std::visit([this](const auto& alternative) { this->write(alternative); }, value);
  }
  template <HasFields Value>
  void write(const Value& value) {
    std::apply([&](const auto&... fields) { (this->write(fields), ...); }, value.tie_fields());
  }

 private:
  Buffer& output_;
};

// Reads untrusted input. Each read() returns false on truncated or invalid input, and allocates in
// proportion to the input that it consumes. The caller validates enumeration values.
class Decoder {
 public:
  explicit Decoder(Bytes input) : input_(input) {}
  // SharedBytes fields then refer to `input` without a copy.
  explicit Decoder(const SharedBytes& input) : input_(input.view), owner_(input.owner) {}

  [[nodiscard]] Bytes get_remaining() const { return input_; }

  bool read_raw(std::size_t size, Bytes& bytes) {
    if (input_.size() < size) return false;
    bytes = input_.first(size);
    input_ = input_.subspan(size);
    return true;
  }
  bool read(bool& value) {
    std::uint8_t byte = 0;
    if (!read(byte) || byte > 1) return false;
    value = byte == 1;
    return true;
  }
  template <std::integral Integer>
  bool read(Integer& value) {
    Bytes bytes;
    if (!read_raw(sizeof(value), bytes)) return false;
    value = static_cast<Integer>(load_big_endian<std::make_unsigned_t<Integer>>(bytes.data()));
    return true;
  }
  template <typename Enumeration>
    requires std::is_enum_v<Enumeration>
  bool read(Enumeration& value) {
    std::underlying_type_t<Enumeration> number{};
    if (!read(number)) return false;
    value = static_cast<Enumeration>(number);
    return true;
  }
  // `bytes` refers to the input.
  bool read(Bytes& bytes) {
    std::uint32_t size = 0;
    return read(size) && read_raw(size, bytes);
  }
  bool read(std::string& text) { return read_sequence(text); }
  bool read(Buffer& bytes) { return read_sequence(bytes); }
  bool read(SharedBytes& bytes) {
    Bytes view;
    if (!read(view)) return false;
    bytes = owner_ ? SharedBytes{owner_, view} : SharedBytes::take({view.begin(), view.end()});
    return true;
  }
  bool read(SocketAddress& address) {
    Bytes bytes;
    if (!read_raw(16, bytes)) return false;
    address.ip = IpAddress::from_bytes(bytes);
    return read(address.port);
  }
  template <typename Element, std::size_t Size>
  bool read(std::array<Element, Size>& elements) {
    for (Element& element : elements) {
      if (!read(element)) return false;
    }
    return true;
  }
  template <typename Element>
  bool read(std::vector<Element>& elements) {
    std::uint32_t count = 0;
    if (!read(count) || count > input_.size()) return false;
    elements.clear();
    while (elements.size() < count) {
      if (!read(elements.emplace_back())) return false;
    }
    return true;
  }
  template <typename Value>
  bool read(std::optional<Value>& value) {
    bool is_present = false;
    value.reset();
    return read(is_present) && (!is_present || read(value.emplace()));
  }
  template <typename... Alternatives>
  bool read(std::variant<Alternatives...>& value) {
    std::uint8_t index = 0;
    std::size_t candidate = 0;
    return read(index) &&
           ((candidate++ == index && read(value.template emplace<Alternatives>())) || ...);
  }
  template <HasFields Value>
  bool read(Value& value) {
    return std::apply([&](auto&... fields) { return (this->read(fields) && ...); },
                      value.tie_fields());
  }

 private:
  template <typename Sequence>
  bool read_sequence(Sequence& sequence) {
    Bytes bytes;
    if (!read(bytes)) return false;
    sequence.assign(bytes.begin(), bytes.end());
    return true;
  }

  Bytes input_;
  std::shared_ptr<const void> owner_;
};

template <typename Value>
Buffer encode(const Value& value) {
  Buffer output;
  Encoder(output).write(value);
  return output;
}

// Fails unless `input`, Bytes or SharedBytes, holds exactly one Value.
template <typename Value, typename Input>
std::optional<Value> decode(const Input& input) {
  Decoder decoder(input);
  Value value{};
  if (!decoder.read(value) || !decoder.get_remaining().empty()) return std::nullopt;
  return value;
}

}  // namespace haul
