#include "tools/simulation/received_mappings.h"

#include <algorithm>
#include <map>

#include "transport/mptcp/keys.h"
#include "transport/wire/checksum.h"
#include "transport/wire/segment.h"

namespace haul::simulation {
namespace {

struct ReceivedSubflow {
  std::map<std::uint32_t, std::uint8_t> bytes;  // By sequence number, relative to the SYN.
  std::vector<wire::DssMapping> mappings;

  void add_segment(std::uint32_t sequence, Bytes payload,
                   const std::optional<wire::DssMapping>& mapping) {
    for (const std::uint8_t byte : payload) bytes.try_emplace(sequence++, byte);
    if (mapping && std::ranges::count(mappings, *mapping) == 0) mappings.push_back(*mapping);
  }

  [[nodiscard]] std::optional<Buffer> read_payload(const wire::DssMapping& mapping) const {
    Buffer payload;
    while (payload.size() + (mapping.has_data_fin ? 1 : 0) < mapping.data_level_length) {
      const auto byte = bytes.find(mapping.subflow_sequence + payload.size());
      if (byte == bytes.end()) return std::nullopt;
      payload.push_back(byte->second);
    }
    return payload;
  }
};

// The opener's first mapping can be part of MP_CAPABLE (RFC 8684 section 3.1).
std::optional<wire::DssMapping> read_mapping(const wire::Options& options,
                                             const mptcp::Key& sender_key) {
  if (options.mp_capable && options.mp_capable->data_level_length) {
    return wire::DssMapping{.data_sequence = sender_key.encode_offset({}, /*is_64_bit=*/true),
                            .subflow_sequence = 1,
                            .data_level_length = *options.mp_capable->data_level_length};
  }
  return options.dss ? options.dss->mapping : std::nullopt;
}

}  // namespace

std::vector<ReceivedMapping> reassemble_mappings(std::span<const Buffer> packets) {
  using AddressPair = std::pair<SocketAddress, SocketAddress>;
  std::map<AddressPair, std::uint32_t> initial_sequences;
  std::map<std::pair<AddressPair, std::uint32_t>, ReceivedSubflow> subflows;
  std::optional<mptcp::Key> sender_key;
  for (const Buffer& packet : packets) {
    wire::Segment segment;
    if (wire::parse_packet(packet, wire::ChecksumMode::kVerify, segment) != wire::ParseStatus::kOk)
      continue;
    const AddressPair addresses{segment.source, segment.destination};
    std::uint32_t& initial_sequence = initial_sequences[addresses];
    if (segment.has_flag(wire::kSyn)) initial_sequence = segment.sequence;
    const auto& capable = segment.options.mp_capable;
    if (!sender_key && capable && capable->sender_key)
      sender_key = mptcp::derive_key(*capable->sender_key);
    subflows[{addresses, initial_sequence}].add_segment(
        segment.sequence - initial_sequence, segment.payload,
        read_mapping(segment.options, sender_key.value_or(mptcp::Key{})));
  }
  if (!sender_key) return {};

  std::vector<ReceivedMapping> result;
  for (const auto& [identity, subflow] : subflows) {
    for (const wire::DssMapping& mapping : subflow.mappings) {
      if (auto payload = subflow.read_payload(mapping)) {
        result.push_back(
            {sender_key->decode_offset(mapping.data_sequence, {}).value, std::move(*payload)});
      }
    }
  }
  return result;
}

bool is_in_valid_mapping(std::span<const ReceivedMapping> mappings, Bytes sent, std::size_t offset,
                         std::uint8_t value) {
  return std::ranges::any_of(mappings, [&](const ReceivedMapping& mapping) {
    const std::uint64_t begin = mapping.data_offset;
    const Bytes payload = mapping.payload;
    return begin <= offset && offset < begin + payload.size() &&
           begin + payload.size() <= sent.size() && payload[offset - begin] == value &&
           wire::compute_sum(payload) % 0xffff ==
               wire::compute_sum(sent.subspan(begin, payload.size())) % 0xffff;
  });
}

}  // namespace haul::simulation
