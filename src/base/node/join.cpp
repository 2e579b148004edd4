#include "node/join.h"

#include "link/packet.h"
#include "show/changes/edits.h"
#include "wire/codec.h"

namespace framelock {
namespace {

/// In place of the wire's version, which is never this.
constexpr std::uint8_t kJoinMark = 0;
/// With all else, it fits the least MTU.
constexpr std::size_t kPieceBytes = 400;
constexpr std::size_t kPaddingBytes = kPieceBytes + 60;
constexpr std::size_t kMostRequests = 128;
constexpr std::uint64_t kMostBytes = 1 << 30;

struct Request {
  std::uint64_t offset = 0;
  Buffer padding;
  std::uint64_t known = 0;  ///< As in JoinClient.
};

struct Piece {
  Session asker = 0;  ///< So that an answer to an earlier run cannot pass for this one's.
  std::uint64_t number = 0;
  std::uint64_t whole_bytes = 0;
  std::uint64_t offset = 0;
  Buffer bytes;
  /// As in Dismissal, if that version has dropped the asker, which gets none of it.
  std::optional<std::uint64_t> edited_in;
};

/// No node has this id, so no link shares these keys.
constexpr Id kAnyone = kReservedId;

template <class T>
Buffer seal(const Keyring& keyring, KeyId key, const ControlHeader& header, const T& body) {
  return seal_packet(keyring.cipher(key, header.sender, kAnyone, header.session).value(), kJoinMark, header,
                     encode(body));
}

template <class T>
std::optional<T> open(const Keyring& keyring, KeyId key, const ControlHeader& header, Bytes packet) {
  const auto plain =
      open_packet(keyring.cipher(key, header.sender, kAnyone, header.session).value(), header, packet);
  return plain ? decode<T>(*plain) : std::nullopt;
}

}  // namespace

bool is_join_packet(Bytes packet) { return !packet.empty() && packet[0] == kJoinMark; }

std::optional<Buffer> JoinServer::answer(const Show& show, const std::shared_ptr<const Version>& version,
                                         Bytes request, bool is_latest) {
  const auto header = read_control_header(request);
  const NodeConfig* const asker = header ? lookup(show.nodes, header->sender) : nullptr;
  const KeyId* const departed =
      header && version ? lookup(version->file.pins.departed, header->sender) : nullptr;
  if (departed != nullptr ? !is_latest : asker == nullptr) return std::nullopt;
  const KeyId key = departed != nullptr ? *departed : asker->key();
  const auto asked = open<Request>(keyring_, key, *header, request);
  if (!asked || asked->padding.size() < kPaddingBytes) return std::nullopt;
  const auto send = [&](const Piece& piece) {
    return seal(keyring_, key, {self_, session_, ++counter_}, piece);
  };
  if (departed != nullptr)
    return send(
        {.asker = header->session, .number = version->number, .edited_in = last_edited_in(version->file)});
  if (asked->known != 0 && (!version || version->number <= asked->known)) return std::nullopt;
  if (version && std::exchange(encoded_number_, version->number) != version->number)
    encoded_ = encode(*version);

  const Bytes rest = Bytes(encoded_).subspan(std::min<std::uint64_t>(asked->offset, encoded_.size()));
  const Bytes bytes = rest.first(std::min(rest.size(), kPieceBytes));
  return send(
      {header->session, encoded_number_, encoded_.size(), asked->offset, {bytes.begin(), bytes.end()}});
}

std::vector<Buffer> JoinClient::requests() {
  std::vector<Buffer> packets;
  for (auto offset = missing_.begin(); offset != missing_.end() && packets.size() < kMostRequests; ++offset) {
    packets.push_back(seal(keyring_, keyring_.key(), {self_, session_, ++counter_},
                           Request{*offset, Buffer(kPaddingBytes), known_}));
  }
  return packets;
}

bool JoinClient::hear(Bytes packet) {
  const auto header = is_join_packet(packet) ? read_control_header(packet) : std::nullopt;
  const auto piece = header ? open<Piece>(keyring_, keyring_.key(), *header, packet) : std::nullopt;
  if (!piece || piece->asker != session_ || piece->number < number_ || piece->whole_bytes > kMostBytes)
    return false;
  if (piece->edited_in) {
    dismissal_ = {piece->number, *piece->edited_in};
    return true;
  }
  if (piece->number != number_) {
    number_ = piece->number;
    bytes_.assign(piece->whole_bytes, 0);
    missing_ = {0};
    for (std::uint64_t offset = 0; offset < bytes_.size(); offset += kPieceBytes) missing_.insert(offset);
  }
  if (piece->offset >= bytes_.size() ||
      piece->bytes.size() != std::min(kPieceBytes, bytes_.size() - piece->offset) ||
      missing_.erase(piece->offset) == 0)
    return false;
  std::ranges::copy(piece->bytes, bytes_.begin() + static_cast<std::ptrdiff_t>(piece->offset));
  return true;
}

std::optional<Version> JoinClient::version() const {
  return missing_.empty() ? decode<Version>(bytes_) : std::nullopt;
}

}  // namespace framelock
