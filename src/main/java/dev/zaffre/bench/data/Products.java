package dev.zaffre.bench.data;

import java.util.List;
import java.util.Locale;

/** The rows of {@code product}, as functions of the row index. Money is in cents. */
public final class Products {
    public static final int BRAND_COUNT = 5000;
    public static final int CATEGORY_COUNT = 40;
    public static final int SUBCATEGORY_COUNT = 400;
    public static final int MINIMUM_COST = 50;
    public static final int MAXIMUM_COST = 20_000;

    /** One in this many updated products of the live mix also gets another subcategory. */
    private static final int RECLASSIFICATION_INTERVAL = 10;

    private static final int DESCRIPTION_LENGTH = 146;
    private static final long MODEL_CODE_COUNT = 36L * 36 * 36 * 36 * 36 * 36;
    private static final String[] ADJECTIVES =
            splitWords("compact classic deluxe foldable heavy light modern portable rugged slim smart soft vintage");
    private static final String[] MATERIALS =
            splitWords("bamboo canvas ceramic copper cotton glass granite leather linen oak rubber steel wool");
    private static final String[] NOUNS = splitWords("backpack basket blanket bottle chair clock desk drill glove "
            + "hammer jacket kettle lamp mirror mug pan pillow rack shelf speaker table tent towel vase");
    private static final String[] DESCRIPTION_WORDS = splitWords("a and assembly available balanced built care clean "
            + "colors comfortable daily design durable easy edges every family finish fits for from gift grip handle "
            + "home in includes indoor kitchen lasting made materials of office outdoor parts practical quality "
            + "recycled reinforced resistant safe season several simple sizes stable storage surface tested the to "
            + "travel use warranty washable water weight with without year");

    private final SparseKeys keys;
    private final RandomField adjective;
    private final RandomField material;
    private final RandomField noun;
    private final RandomField modelCode;
    private final RandomField brand;
    private final RandomField subcategory;
    private final RandomField description;
    private final RandomField unitCost;
    private final RandomField change;
    private final DatasetRevision revision;
    private final int generatedRowCount;
    private final long rowCount;
    private final int liveVersion;
    private final int liveStride;

    Products(DatasetSpec spec, DatasetRevision revision, LiveState state) {
        long seed = spec.seed();
        generatedRowCount = spec.productCount();
        liveVersion = state.productVersion();
        liveStride = state.plan().getProductStride(spec);
        rowCount = state.plan().getNewProducts(spec, liveVersion).end();
        this.revision = revision;
        change = new RandomField(seed, "change");
        keys = new SparseKeys(seed, "product_id");
        adjective = new RandomField(seed, "adjective");
        material = new RandomField(seed, "material");
        noun = new RandomField(seed, "noun");
        modelCode = new RandomField(seed, "model_code");
        brand = new RandomField(seed, "brand");
        subcategory = new RandomField(seed, "subcategory");
        description = new RandomField(seed, "description");
        unitCost = new RandomField(seed, "unit_cost");
    }

    public long getRowCount() {
        return rowCount;
    }

    public long getId(long row) {
        return keys.getKey(row);
    }

    public String getSku(long row) {
        return "SKU-" + (100_000_000_000L + getId(row));
    }

    /** Returns three lowercase words and a model code of up to six digits and capitals. */
    public String getName(long row) {
        long index = getValueIndex(row);
        String code = Long.toString(Long.remainderUnsigned(modelCode.getLong(index), MODEL_CODE_COUNT), 36);
        return adjective.getElement(index, ADJECTIVES) + " " + material.getElement(index, MATERIALS) + " "
                + noun.getElement(index, NOUNS) + " " + code.toUpperCase(Locale.ROOT);
    }

    public String getBrand(long row) {
        return formatBrand(getBrandNumber(row));
    }

    public int getBrandNumber(long row) {
        return brand.getInt(getValueIndex(row), BRAND_COUNT);
    }

    public static String formatBrand(int number) {
        return "brand_" + number;
    }

    public String getCategory(long row) {
        return formatCategory(getCategoryNumber(row));
    }

    public int getCategoryNumber(long row) {
        return findCategory(getSubcategoryNumber(row));
    }

    public static int findCategory(int subcategoryNumber) {
        return subcategoryNumber / (SUBCATEGORY_COUNT / CATEGORY_COUNT);
    }

    public static String formatCategory(int number) {
        return "category_" + number;
    }

    public String getSubcategory(long row) {
        return "subcategory_" + getSubcategoryNumber(row);
    }

    public int getSubcategoryNumber(long row) {
        long version = findLiveVersion(row);
        boolean isReclassified = version > 0 && row / liveStride % RECLASSIFICATION_INTERVAL == 0;
        return subcategory.getInt(
                isReclassified ? row + (version << Integer.SIZE) : getValueIndex(row), SUBCATEGORY_COUNT);
    }

    public String getDescription(long row) {
        StringBuilder text = new StringBuilder(DESCRIPTION_LENGTH + 16);
        for (long wordIndex = getValueIndex(row) * DESCRIPTION_LENGTH;
                text.length() < DESCRIPTION_LENGTH;
                wordIndex++) {
            text.append(description.getElement(wordIndex, DESCRIPTION_WORDS)).append(' ');
        }
        text.setCharAt(text.length() - 1, '.');
        return text.toString();
    }

    public long getUnitCost(long row) {
        long index = getValueIndex(row) + (findLiveVersion(row) << Integer.SIZE);
        return MINIMUM_COST + (long) unitCost.getInt(index, MAXIMUM_COST - MINIMUM_COST);
    }

    /** Returns the last version of the live mix that has updated {@code row}, or 0. */
    private long findLiveVersion(long row) {
        if (liveVersion == 0 || row >= generatedRowCount || row % liveStride >= liveVersion) {
            return 0;
        }
        return liveVersion - (liveVersion - 1L - row % liveStride) % liveStride;
    }

    public static List<String> listMaterials() {
        return List.of(MATERIALS);
    }

    public static List<String> listNouns() {
        return List.of(NOUNS);
    }

    public static List<String> listDescriptionWords() {
        return List.of(DESCRIPTION_WORDS);
    }

    /** Returns the index of the row's random values. A changed row has other ones in each version. */
    private long getValueIndex(long row) {
        return change.getFraction(row) < revision.changedShare()
                ? row + ((long) revision.productVersion() << Integer.SIZE)
                : row;
    }

    private static String[] splitWords(String text) {
        return text.split(" ", -1);
    }
}
