#include "proxy/paint.h"

#include <algorithm>
#include <cmath>

namespace framelock::proxy {
namespace {

/// A glyph's strokes are set apart by spaces. Each point is two digits: across from 0 to 4, down from 0 to 6.
constexpr auto kGlyphs = std::to_array<std::pair<char, std::string_view>>({
    {'A', "0602204246 0444"},
    {'B', "06003041423303 3344453606"},
    {'C', "4130100105163645"},
    {'D', "00062644422000"},
    {'E', "40000646 0333"},
    {'F', "400006 0333"},
    {'G', "41301001051636454323"},
    {'H', "0006 4046 0343"},
    {'I', "1030 2026 1636"},
    {'J', "4045361605"},
    {'K', "0006 401346 0313"},
    {'L', "000646"},
    {'M', "0600234046"},
    {'N', "06004640"},
    {'O', "100105163645413010"},
    {'P', "06003041423303"},
    {'Q', "100105163645413010 2446"},
    {'R', "06003041423303 2346"},
    {'S', "413010010213334445361605"},
    {'T', "0040 2026"},
    {'U', "000516364540"},
    {'V', "002640"},
    {'W', "0016223640"},
    {'X', "0046 4006"},
    {'Y', "002340 2326"},
    {'Z', "00400646"},
    {'0', "100105163645413010"},
    {'1', "112026 1636"},
    {'2', "01103041420646"},
    {'3', "01103041423323 334445361605"},
    {'4', "36300444"},
    {'5', "400002324345361605"},
    {'6', "301001051636454433 0333"},
    {'7', "004016"},
    {'8', "13020110304142331304051636454433"},
    {'9', "163645413010010213 1343"},
    {':', "02 05"},
    {';', "02 0506"},
    {'.', "06"},
    {'-', "1333"},
    {'_', "0646"},
    {' ', ""},
});
constexpr std::string_view kMissingGlyph = "1232351512";
constexpr int kGlyphRows = 6;

float distance_to(Point point, Point from, Point to) {
  const float dx = to.x - from.x;
  const float dy = to.y - from.y;
  const float along =
      ((point.x - from.x) * dx + (point.y - from.y) * dy) / std::max(dx * dx + dy * dy, 1e-6F);
  const float share = std::clamp(along, 0.0F, 1.0F);
  return std::hypot(point.x - from.x - share * dx, point.y - from.y - share * dy);
}

bool continues_utf8(char character) { return (character & 0xc0) == 0x80; }

}  // namespace

Colour from_hsv(float hue, float saturation, float value) {
  const auto channel = [&](float turn) {
    const float sixths = std::fmod(turn + (hue - std::floor(hue)) * 6, 6.0F);
    return 255 * value * (1 - saturation * std::clamp(std::min(sixths, 4 - sixths), 0.0F, 1.0F));
  };
  const float red = channel(5);
  const float blue = channel(1);
  const float luma = 0.299F * red + 0.587F * channel(3) + 0.114F * blue;
  const auto byte = [](float level) { return static_cast<std::uint8_t>(std::clamp(level, 0.0F, 255.0F)); };
  return {byte(luma), byte(128 + 0.564F * (blue - luma)), byte(128 + 0.713F * (red - luma))};
}

Stencil Stencil::box(int width, int height) {
  return {0, 0, width, height, Buffer(static_cast<std::size_t>(width) * height, 255)};
}

Stencil Stencil::pen(const std::vector<Stroke>& strokes, float radius) {
  Point least;
  Point most;
  for (const Stroke& stroke : strokes) {
    for (const Point point : stroke) {
      least = {std::min(least.x, point.x), std::min(least.y, point.y)};
      most = {std::max(most.x, point.x), std::max(most.y, point.y)};
    }
  }
  const auto below = [&](float edge) { return static_cast<int>(std::floor(edge - radius)); };
  const auto above = [&](float edge) { return static_cast<int>(std::ceil(edge + radius)) + 1; };
  Stencil stencil{below(least.x), below(least.y), above(most.x) - below(least.x),
                  above(most.y) - below(least.y)};
  stencil.cover.resize(static_cast<std::size_t>(stencil.width) * stencil.height);

  for (const Stroke& stroke : strokes) {
    for (std::size_t i = 0; i < stroke.size(); ++i) {
      const Point from = stroke[i == 0 ? 0 : i - 1];
      const Point to = stroke[i];
      for (int y = below(std::min(from.y, to.y)); y < above(std::max(from.y, to.y)); ++y) {
        for (int x = below(std::min(from.x, to.x)); x < above(std::max(from.x, to.x)); ++x) {
          const float distance = distance_to({static_cast<float>(x), static_cast<float>(y)}, from, to);
          auto& cover = stencil.cover[(y - stencil.top) * stencil.width + x - stencil.left];
          cover = std::max(cover,
                           static_cast<std::uint8_t>(255 * std::clamp(radius + 0.5F - distance, 0.0F, 1.0F)));
        }
      }
    }
  }
  return stencil;
}

void paint(Tile& tile, const Stencil& stencil, int x, int y, Colour colour, float opacity) {
  const int left = x + stencil.left;
  const int top = y + stencil.top;
  const int right = std::min(left + stencil.width, tile.width);
  const int bottom = std::min(top + stencil.height, tile.height);
  const int strength = static_cast<int>(opacity * 257);
  for (int plane = 0; plane < 3; ++plane) {
    const int shift = plane == 0 ? 0 : 1;
    for (int row = (std::max(top, 0) + shift) >> shift; row << shift < bottom; ++row) {
      const std::uint8_t* const cover =
          &stencil.cover[static_cast<std::size_t>((row << shift) - top) * stencil.width];
      std::uint8_t* const pixels =
          &tile.planes[plane][static_cast<std::size_t>(row) * tile.plane_width(plane)];
      for (int column = (std::max(left, 0) + shift) >> shift; column << shift < right; ++column) {
        pixels[column] +=
            (colour[plane] - pixels[column]) * cover[(column << shift) - left] * strength / 65'535;
      }
    }
  }
}

Lettering::Lettering(int height) : unit_(static_cast<float>(height) / kGlyphRows) {}

int Lettering::advance(char character) const {
  if (continues_utf8(character)) return 0;
  const float units = character == ':' || character == ';' || character == '.' ? 2.0F
                      : character == ' '                                       ? 3.0F
                                                                               : 5.6F;
  return static_cast<int>(std::lround(unit_ * units));
}

int Lettering::width_of(std::string_view text) const {
  int width = 0;
  for (const char character : text) width += advance(character);
  return width - static_cast<int>(unit_ * 2);
}

void Lettering::write(Tile& tile, std::string_view text, int x, int y, Colour colour) {
  for (const char character : text) {
    if (!continues_utf8(character)) paint(tile, glyph(character), x, y, colour);
    x += advance(character);
  }
}

const Stencil& Lettering::glyph(char character) {
  const auto [place, is_new] = glyphs_.try_emplace(character);
  if (!is_new) return place->second;
  const int capital = character >= 'a' && character <= 'z' ? character - 'a' + 'A' : character;
  const auto* const found =
      std::find_if(kGlyphs.begin(), kGlyphs.end(), [&](const auto& glyph) { return glyph.first == capital; });
  std::vector<Stroke> strokes(1);
  for (std::string_view rest = found == kGlyphs.end() ? kMissingGlyph : found->second; !rest.empty();) {
    const bool lifts = rest[0] == ' ';
    if (lifts) {
      strokes.emplace_back();
    } else {
      strokes.back().push_back(
          {static_cast<float>(rest[0] - '0') * unit_ * 0.9F, static_cast<float>(rest[1] - '0') * unit_});
    }
    rest.remove_prefix(lifts ? 1 : 2);
  }
  return place->second = Stencil::pen(strokes, unit_ * 0.48F);
}

}  // namespace framelock::proxy
