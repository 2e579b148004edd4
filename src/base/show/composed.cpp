#include "show/composed.h"

#include <unicode/bytestream.h>
#include <unicode/normalizer2.h>

#include <algorithm>

namespace framelock {

std::string composed(std::string_view text) {
  const auto is_accent = [](unsigned char lead, unsigned char next) {
    return lead == 0xcc || (lead == 0xcd && next <= 0xaf);
  };
  if (std::ranges::adjacent_find(text, is_accent) == text.end()) return std::string(text);
  UErrorCode error = U_ZERO_ERROR;
  std::string whole;
  icu::StringByteSink<std::string> sink(&whole);
  if (const auto* nfc = icu::Normalizer2::getNFCInstance(error))
    nfc->normalizeUTF8(0, text, sink, nullptr, error);
  return error > U_ZERO_ERROR ? std::string(text) : whole;
}

}  // namespace framelock
