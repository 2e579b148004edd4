#include "proxy/test_card.h"

#include <cmath>
#include <numbers>

#include "time/timecode.h"
#include "wire/id.h"

namespace framelock::proxy {
namespace {

constexpr int kWidth = kTileWidth;
constexpr int kHeight = 180;
constexpr int kFooterTop = 152;
constexpr int kMargin = 12;
constexpr int kStripeWidth = 32;
constexpr float kPi = std::numbers::pi_v<float>;
constexpr Colour kWhite{255, 128, 128};
constexpr Colour kGrey{190, 128, 128};
constexpr Colour kBlack{0, 128, 128};
constexpr Colour kYellow{220, 40, 150};

/// Cameras that differ only in their number are a golden angle apart, so that neighbours never look alike.
float hue_of(std::string_view camera) {
  const std::string_view stem = camera.substr(0, camera.find_last_not_of("0123456789") + 1);
  std::uint32_t number = 0;
  for (const char digit : camera.substr(stem.size())) number = number * 10 + (digit - '0');
  const std::uint32_t turn = static_cast<std::uint32_t>(id_of(stem)) + number * 0x9e3779b9U;
  return std::ldexp(static_cast<float>(turn), -32);
}

void paint_pitch(Tile& tile, float hue) {
  const Stencil line = Stencil::box(kWidth, 1);
  for (int y = 0; y < kHeight; ++y) {
    const float down = static_cast<float>(y) / kHeight;
    paint(tile, line, 0, y, from_hsv(hue + 0.07F * down, 0.62F + 0.2F * down, 0.72F - 0.42F * down));
  }
  const Stencil stripe = Stencil::box(kStripeWidth, kHeight);
  for (int x = 0; x < kWidth; x += 2 * kStripeWidth) paint(tile, stripe, x, 0, kBlack, 0.07F);

  Stroke circle;
  for (int step = 0; step <= 48; ++step) {
    const float angle = static_cast<float>(step) * kPi / 24;
    circle.push_back({52 * std::cos(angle), 52 * std::sin(angle)});
  }
  const std::vector<Stroke> markings{circle,
                                     {{0, -76}, {0, -52}},
                                     {{0, 52}, {0, 76}},
                                     {{-160, -40}, {-124, -40}, {-124, 40}, {-160, 40}},
                                     {{160, -40}, {124, -40}, {124, 40}, {160, 40}}};
  paint(tile, Stencil::pen(markings, 0.9F), kWidth / 2, kFooterTop / 2, kWhite, 0.22F);
  paint(tile, Stencil::box(kWidth, kHeight - kFooterTop), 0, kFooterTop, kBlack, 0.72F);
}

/// Latin-1's letters lose their accents. In UTF-8 each is C3 and then its place in this list.
std::string without_accents(std::string_view text) {
  constexpr std::string_view kPlain = "AAAAAAACEEEEIIIIDNOOOOO-OUUUUYPS";
  std::string plain;
  for (std::size_t at = 0; at < text.size(); ++at) {
    plain += text[at] == '\xc3' && at + 1 < text.size() ? kPlain[text[++at] & 0x1f] : text[at];
  }
  return plain;
}

/// As large as `height`, or as fits.
void write_centred(Tile& tile, std::string_view name, int middle, int height) {
  const std::string text = without_accents(name);
  while (height > 6 && Lettering(height).width_of(text) > kWidth - 2 * kMargin) --height;
  Lettering lettering(height);
  lettering.write(tile, text, (kWidth - lettering.width_of(text)) / 2, middle - height / 2, kWhite);
}

/// How far through a cycle of that length the time is, from 0 to 1.
float phase(ShowTime time, Duration cycle) {
  return static_cast<float>(to_seconds(time.time_since_epoch() % cycle) / to_seconds(cycle));
}

}  // namespace

TestCard::TestCard(std::string_view camera, Rate rate, std::string_view note)
    : rate_(rate), backdrop_(kWidth, kHeight), tile_(kWidth, kHeight) {
  const std::size_t slash = camera.find('/');
  std::string heading(camera.substr(0, slash));
  if (!note.empty()) heading.append(" - ").append(note);
  paint_pitch(backdrop_, hue_of(camera));
  write_centred(backdrop_, heading, 40, 13);
  write_centred(backdrop_, camera.substr(slash + 1), 80, 39);
}

const Tile& TestCard::draw(FrameNumber frame) {
  tile_ = backdrop_;
  const ShowTime time = rate_.capture(frame);

  const float across = std::abs(2 * phase(time, 6s) - 1);
  const int x = kMargin + static_cast<int>(across * (kWidth - 2 * kMargin));
  const int rise = static_cast<int>(26 * std::sin(kPi * phase(time, 750ms)));
  paint(tile_, shadow_, x, kFooterTop - 6, kBlack, 0.35F);
  paint(tile_, ball_, x, kFooterTop - 12 - rise, kWhite);
  paint(tile_, Stencil::box(static_cast<int>(kWidth * phase(time, 1s)) + 1, 2), 0, kFooterTop, kYellow);

  const std::string number = std::to_string(frame);
  large_.write(tile_, timecode_of(rate_, frame).label(), kMargin, kFooterTop + 9, kWhite);
  small_.write(tile_, number, kWidth - kMargin - small_.width_of(number), kFooterTop + 11, kGrey);
  return tile_;
}

}  // namespace framelock::proxy
